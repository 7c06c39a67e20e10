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

On fathom.yaml the p99 is the cycle that handles a lost worker's 300 chunks, or their confirmations, with cold caches. Three measurements of the same three seeds on an idle machine gave 3.7 to 4.5 ms (`baseline`), 4.1 to 4.8 ms (a405642) and 4.5 to 5.1 ms (a36f346); the target is 5 ms. The whole simulator slowed by the same fifth between them, so I cannot tell a regression from a slower host. Spreading a lost worker's chunks over two cycles should halve the p99 for one second of repair time. I have not tried it.
