# Planner

## Problem

Four targets pull against each other on Fathom's fleet. Departures need 15,000 replicas an hour. Sending them all to the joiners pays for each byte once, but about 150 joiners have exactly that much budget, and a crash arrives as a burst of 300. Sending them elsewhere is fast, but fills the old workers, which must then shed: the same bytes twice.

## Structure

I considered a planner that keeps its own copy of the placement and a list of moves in progress. It would need an undo for a fenced cycle, and a rebuild at failover. I built a level-triggered one instead: events mark a version dirty, and its review derives everything from the committed state. The only memory of a move is a hint of its source, and losing it is harmless.

The queue limit is not a number. Each reason has a ladder of (fill class, finish deadline), and a search takes the emptiest worker on the first rung that has one. Long queues on joiners are low on the repair ladder, so they appear only when the rest of the fleet has no room in the band.

Balance moves wait while repairs are expected to fill the joiners within 1.5 fill times. In a quiet fleet that inflow is zero, so they start after ten minutes.

## Tuning

All in the simulator. The band was tuned on a variant of fathom.yaml with 20 gateways and seed 11, which the reported runs do not use.

| change | by itself |
| --- | --- |
| first version: downloads up to 1.06 × the mean fill, shedding above 1.085 | correction p99 45.2 s; repair p99 340 s; amplification 1.026; fill 1.063 |
| corrections first try workers with no urgent download at all | correction p99 45.2 → 42.2 s. The emptiest workers are joiners that are just finishing a repair, and "almost idle" cost up to 5 s |
| downloads up to 1.09, shedding above 1.085 | repair p99 340 → 201 s; amplification 1.033; fill 1.085; joiner p99 5.0 h |
| up to 1.095, shedding above 1.08 | 201 s; 1.043; 1.081; 4.9 h |
| up to 1.09, shedding above 1.07 | 201 s; 1.078; 1.071; 4.5 h |
| **up to 1.09, shedding above 1.075** | chosen between the last two: it leaves 1.5% of every disk for the next burst |
| a worker's assignment delay counts in its finish time | fleet-1000.yaml, three seeds: correction p99 5.9 → 4.0 s. Workers 2 s late are below the lagging threshold of 3 s |

**Wrong guess.** I set the placement limit below the shedding limit, so that no download would ever cause a move. But joiners pull the mean down, so every old worker sat at the limit and every burst went into queues six chunks deep. The limits belong the other way round.

**Wrong guess.** Repairs and changes first shared one priority on the worker. After the loss of an operator every queue holds two repairs, so a correction would take three transfers. Now a change preempts a repair, a worker has one change at a time, and a repair older than three transfers is not preempted again. Corrections stay at 43 s while 30 TB is repaired.

## What the further scenarios showed

| scenario | finding | outcome |
| --- | --- | --- |
| full-backfill | 4,000 appends of normal priority held corrections for 172 s (p99) | a burst of appends is now classed as a large change, which corrections preempt |
| operator-loss | cycle p99 31 ms: eight blocked demands each scanned the whole fleet on every rung | a queue stops after 1,000 fruitless visits |
| atomic-correction | correction p99 1,017 s | inherent: a tenth of the corrections overlap the 20,000-chunk change, and overlapping changes are visible in order |
| high-churn | repair p99 348 s at amplification 1.10 | the adaptive limit at work: the band has no room, so joiners' queues grow |
| moving-hot-set | 0.1% overload failures; amplification 2.2 | the extra replicas take one transfer to appear, and each correction of a hot chunk copies them |
| mixed-fleet | correction p99 90 s | its p99 chunk takes 84 s at the median budget |

The bugs that random fleets found are in [property-tests.md](property-tests.md), and the comparison with hash planners in [planner-comparison.md](planner-comparison.md).

## Cycle time

On fathom.yaml the p99 is the cycle that handles a lost worker's 300 chunks, or their confirmations, with cold caches. Three measurements of the same three seeds on an idle machine gave 3.7 to 4.5 ms (`baseline`), 4.1 to 4.8 ms (a405642) and 4.5 to 5.1 ms (a36f346); the target is 5 ms. The whole simulator slowed by the same fifth between them, so I cannot tell a regression from a slower host.

A lost worker causes four such cycles: assign, list, retire and forget. Their profile is flat and bound by cache misses; the largest item was the B-tree search for a version. The table gives the thread's CPU time on the first 50 minutes of fathom.yaml, at load averages of 45 to 100, so only its ratios count. The first run had the variants side by side, and the second in turn.

| change | cycle p99, ms |
| --- | --- |
| before | 6.4, 9.2 |
| the [snapshot's blocks](snapshot-layout.md) | 7.0 |
| versions and workers found by hash; a replica update skips the snapshot's version index | 5.1, 6.9 |
| a cycle sweeps half of the waiting versions, and at least 128 | 5.2 in the second run |

The hash index costs an estimated 30 bytes for each version. The sweep limit saves no CPU time: it splits a burst of 300 into 150, 128 and 22, and so starts half of the repairs one or two cycles later. Repair p99 on seeds 1 to 3 rose from 201 s to 202 or 203 s. In wall time, three pairs of runs side by side on a busy machine gave a cycle p99 of 8.6, 9.9 and 12.5 ms before, and 4.9, 7.3 and 11.5 ms after.

## Correlated replicas

On two sites, 75% of the initial chunks had all replicas at one site, where independent choices give 25% ([separate-machines.md](separate-machines.md)). There were two causes.

**Workers that finish together.** A chunk took three consecutive idle workers, and in any cycle those are mostly at one site. They then finish together again. `TestWorkersThatFinishTogetherGetDifferentChunks` loads 600 chunks onto two sites, one 28% slower:

| workers | chunks at one site, before | after | cycles, before and after |
| --- | --- | --- | --- |
| 120 | 94% | 24% | 211 |
| 30 | 99% | 20% | 785 |

Now a task of a large or bulk change gets one replica and moves back in its queue by a pseudorandom distance. I rejected moving it to the end: a fixed distance can be a multiple of the sites' period. The excess of chunks on one machine, 23 against 9, is about what the sites' threefold excess explains. I have not repeated the run on separate machines.

**Workers that join together.** They are the emptiest, so they took all replicas of every correction until they were full. Now a joiner is passed over if it registered within 32 commits of another of the chunk's workers. I rejected random destinations for corrections: those bytes would not fill joiners, and a growing fleet has no amplification to spare. Repairs and balance moves place one replica of a chunk, and are unchanged.

## Chunks with no reachable copy

With half of the workers isolated, such a chunk waited in one queue with ten times as many that still had a copy, and got both missing copies before the next got its first. Some stayed unreadable for 12 s where 8 or 9 s were possible ([separate-machines.md](separate-machines.md)). Its first copy now has a reason of its own, above `last copy`, and the sweep is not limited during a mass failure. One later run still had a timeout: the repairs of the last second released about 4,400 waiting queries, and a gateway needed longer than the remaining 0.77 s for them. The chunks that gateways report as their most read now go first, so that fewer queries wait for the last repairs.

## Amplification on seed 3

It is 1.12 on fathom.yaml's seed 3, and 1.03 on seeds 1 and 2. The required bytes count departures and changes, but not growth:

| seed | joins | departures | balance moves |
| --- | --- | --- | --- |
| 1 | 597 | 655 | 0.2 TB |
| 2 | 554 | 648 | 0.0 TB |
| 3 | 609 | 528 | 7.9 TB |

The fair share of seed 3's 81 additional workers is 11.7 TB, which no repair supplies. The band absorbs a third of it, and balance moves the rest. So these bytes are not waste, and a seed on which the fleet grows by much more than 4% would exceed 1.15 with any planner that keeps the band.
