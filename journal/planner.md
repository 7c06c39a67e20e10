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

On two sites, 75% of the initial chunks had all replicas at one site, where independent choices give 25% ([two-sites.md](two-sites.md)). There were two causes.

**Workers that finish together.** A chunk took three consecutive idle workers, and in any cycle those are mostly at one site. They then finish together again. `TestWorkersThatFinishTogetherGetDifferentChunks` loads 600 chunks onto two sites, one 28% slower:

| workers | chunks at one site, before | after | cycles, before and after |
| --- | --- | --- | --- |
| 120 | 94% | 24% | 211 |
| 30 | 99% | 20% | 785 |

Now a task of a large or bulk change gets one replica and moves back in its queue by a pseudorandom distance. I rejected moving it to the end: a fixed distance can be a multiple of the sites' period. The excess of chunks on one machine, 23 against 9, is about what the sites' threefold excess explains. I have not repeated the run on separate machines.

**Workers that join together.** They are the emptiest, so they took all replicas of every correction until they were full. Now a joiner is passed over if it registered within 32 commits of another of the chunk's workers. I rejected random destinations for corrections: those bytes would not fill joiners, and a growing fleet has no amplification to spare. Repairs and balance moves place one replica of a chunk, and are unchanged.

## Chunks with no reachable copy

With half of the workers isolated, such a chunk waited in one queue with ten times as many that still had a copy, and got both missing copies before the next got its first. Some stayed unreadable for 12 s where 8 or 9 s were possible ([separate-machines.md](separate-machines.md)). Its first copy now has a reason of its own, above `last copy`, and the sweep is not limited during a mass failure. One later run still had a timeout: the repairs of the last second released about 4,400 waiting queries, and a gateway needed longer than the remaining 0.77 s for them. The chunks that gateways report as their most read now go first, so that fewer queries wait for the last repairs.

That order was first a separate pass over one queue. Now every queue is ordered by read rate at insertion.

## Acting before a worker is suspect

`scenarios/extra/isolation.yaml` reproduces the timeouts on loopback. Every run shifted its events by a different fraction of a cycle, and shared its cores with other clusters or simulations.
Seconds from the second isolation until the last of about 130 chunks is listed:

| step | before | now |
| --- | --- | --- |
| silence of the last holder | 6 | 3 |
| wait for a cycle | 0 to 1 | 0 to 0.25 |
| the verdict commits, and the next cycle assigns | 1 | 0 |
| downloads: 12 workers' budgets allow 48 chunks a cycle | 2 to 3 | 2 to 3 |
| the last confirmation waits for a cycle | 1 | 0 to 0.25 |

**Wrong guess.** The per-worker queues were not too short: admission was already by time, and the survivors used their whole budget.

| build | first isolation, s | second, s | avoidable failures |
| --- | --- | --- | --- |
| before | 8.7, 9.3, 9.0, 8.6 | 10.7, 10.3, 10.0, 11.6 | 53, 7, 42, 6 |
| overdue after 1.5 heartbeats | 6.7 | 7.6 | 0 |
| and: idle workers first, then the soonest of 16. The emptiest had got 3 s of queue before the next got any | 4.7 | 6.7 | 0 |
| and: extra cycles | 3.6 | 6.4 | 0 |
| and: the first guards against jitter and lost batches | 3.8, 3.7, 3.4 | 5.6, 6.2, **9.4** | 0 |
| the same, with six clusters and three simulations on six cores | 3.8 to 5.2 | 6.7 to **9.8** | not read |
| corrected guards, six runs | 3.5 to 4.4 | 5.9 to 6.4 | 0 |
| **final**: the jitter rises in steps | 4.1, 3.5, 4.2 | 6.1, 6.3, 6.6 | 0 |

The goal of 6 s is missed by up to 0.6 s. What remains is the timeout and the budget.

The guards against needless copies:

- **A scheduler's fault** silences a third of the fleet, which holds every replica of 3.7% of the chunks. So a worker is overdue only if its scheduler has since forwarded another's report.
- **Jitter.** With a fixed timeout, five property seeds never converged: late reports kept starting copies. The timeout now follows each worker's lateness. At first one short outage raised it for many minutes.
- **Failed: a gap in the batches' sequence numbers as a sign of loss.** The shell merges queued batches, so gaps are normal. Either that or a scheduler with no surviving worker probably caused the 9.4 s, which was not traced. Both are corrected.

## The slowest corrections

A trace of each change's operations gave these causes, for the first six hours of fathom.yaml (20 gateways, seed 11; 45 s or more) and for one real run of `scenarios/extra/interrupted-corrections.yaml` (over 5 s):

| cause | simulated | real | now |
| --- | --- | --- | --- |
| its worker crashed, restarted or paused | 5 | 11 | replaced when overdue: 4 to 5 s sooner at default settings |
| its worker began to lag, and the download was cancelled although it was on time | 3 | 1 | it races its replacement |
| its worker began to drain | 2 | 0 | it continues |
| one download was late without a fault, probably preempted by a last copy | 2 | 1 | last copies go to idle workers first |

Afterwards, all ten such corrections of the whole simulated run were of the first kind. The changes were measured together:

| | before | after |
| --- | --- | --- |
| fathom.yaml p99.9, seeds 1 and 3 (seed 2: 68.6 after), s | 79.8, 79.9 | 70.9, 58.2 |
| its amplification | 1.029, 1.116 | 1.029, 1.116 |
| cycle p99 of two hours without its events, side by side on a busy machine, ms | 4.5, 4.7, 3.5 | 4.8, 4.1, 2.8 |
| real p99, s | 9.2, 9.5, 9.5 | 7.8, 8.2, 8.6 |
| real maximum, s | 10.8, 9.8, 10.2 | 9.1, 9.4, 8.7 |

A crash at the end of a download still costs two transfers and the timeout. Two options were not built:

- **A fourth download for every correction** would remove that case, but adds a third to the bytes of changes. By calculation, amplification would be 1.16 on fathom.yaml's seed 3, and 1.27 on fleet-1000.yaml.
- **A closed stream as a signal** would save one heartbeat on average, for a killed process only, and every reconnect would trigger it.

## Amplification on seed 3

It is 1.12 on fathom.yaml's seed 3, and 1.03 on seeds 1 and 2. The required bytes count departures and changes, but not growth:

| seed | joins | departures | balance moves |
| --- | --- | --- | --- |
| 1 | 597 | 655 | 0.2 TB |
| 2 | 554 | 648 | 0.0 TB |
| 3 | 609 | 528 | 7.9 TB |

The fair share of seed 3's 81 additional workers is 11.7 TB, which no repair supplies. The band absorbs a third of it, and balance moves the rest. So these bytes are not waste, and a seed on which the fleet grows by much more than 4% would exceed 1.15 with any planner that keeps the band.
