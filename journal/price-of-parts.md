# What parts may cost repairs

## Problem

One rule said that a fleet of under 48 workers splits nothing while repairs queue. It answered one failing test. A sweep showed that it was wrong on both sides:
at 32 workers it made rare corrections take 43 s for no gain, and from 48 workers on nothing limited the delay of repairs, which reached 37%.

## Two mechanisms

**Joins read the origin during a mass repair.** 500 workers lose 50, with 200 corrections an hour. The bytes of parts and uploads explained a third of the delay.
The rest is probably idle budget: a holder keeps half of it for two cycles after each upload, and a join runs at its holders' remaining half. Mass repairs already avoid uploads for this reason.

| this change alone, seeds 1 and 2 | repair p99, s | correction p99, s | whole copies p50, s | origin, TB |
| --- | --- | --- | --- | --- |
| no parts | 1,471; 1,441 | 92; 162 | | 8.51; 8.20 |
| joins from the holders | 1,592; 1,597 | 5.5; 4.5 | 74; 76 | 8.52; 8.39 |
| joins from the origin | 1,508; 1,504 | 3.6; 3.5 | 47; 47 | 8.61; 8.35 |

The order keeps its list of parts, so a worker returns to the holders by itself if the origin fails.

**A leaky bucket limits the rest.** A split delays repairs by its bytes over the fleet's budget, times the share of that budget that runs repairs. The bucket drains at 3%,
and holds 3% of `repair_delay` and the remaining repairs. No fleet size appears: one split is 11 s of ten workers, and 0.3 s of 500.

The sweep has 100 chunks of 500 MB for each worker, and replaces a sixteenth of the workers, or one. The load is the corrections' share of the budget. Means of three seeds:

| workers; load | repair p99 over that without parts: old rule | new | correction p99, s: old rule | new |
| --- | --- | --- | --- | --- |
| 8; 2% | 1.00 | 1.04 | 43 | 35 |
| 16; 2% | 0.99 | 1.00 | 34 | 43 |
| 24; 2% | 1.03 | 1.04 | 42 | 21 |
| 32; 2% | 1.02 | 1.02 | 43 | 8.5 |
| 48; 2% | 1.04 | 1.02 | 7.5 | 6.7 |
| 128; 2% | 1.04 | 1.02 | 3.9 | 3.9 |
| 8; 8% | 1.00 | 1.04 | 52 | 54 |
| 16; 8% | 1.00 | 1.00 | 47 | 48 |
| 32; 8% | 1.03 | 1.05 | 44 | 46 |
| 48; 8% | 1.32 | 1.07 | 44 | 46 |
| 64; 8% | 1.34 | 1.07 | 42 | 45 |
| 128; 8% | 1.37 | 1.07 | 30 | 45 |

With paced downloads, 8 to 64 workers measured 0.97 to 1.05. The bucket leaves out the rounding of transfers to cycles. A lower rate would refuse the corrections of Fathom's own mass repair, which take 1.8%.

The first version estimated the busy share from the backlog. Repairs that wait for one joiner then refused splits on an idle fleet.
Counting the workers that have a repair lowered the slowest correction of two of five random fleets, from 54 to 17 s and from 124 to 36 s, and changed the sweep by under 1%.

## Kept: joins of small fleets yield to repairs

Without that rule, whole copies take 85 to 145 s instead of 420 to 1,560 s during a repair, which is up to 3% slower. But joins then share their priority with the next correction:
the p99 of `small.yaml` rose from 1.8 to 3.3 s, in the mean of eight seeds.

### The limit of that rule

On an overloaded machine, two joins of `small.yaml` took 22 s, which is a violation of P11. They had been incomplete for 8 s when the schedulers all but stopped committing for 15 s. The guess was that joins queue behind parts. It was wrong: that run preceded that order, which does not apply to yielding joins either.
A trace in `sim` shows the first term: corrections and repairs preempt a join's running download, for as long as they continue. So a join now yields for two repair delays, by the committed age of its version, and then has the priority of a correction.

| `sim`, `small.yaml`, 16 seeds | no limit | two repair delays | one |
| --- | --- | --- | --- |
| slowest join, s | 12.5 | 11.2 | 9.7 |
| the same, with all schedulers paused for 12 s | 22.7 | 21.4 | 19.0 |
| mean of the corrections' p99, s | 2.13 | 2.42 | 3.35 |

One delay costs as much as no rule. The limit matters most in a long repair, behind which the join of `TestJoinInASmallFleetOvertakesALongRepair` took 22 s, and now takes under 12 s. A stall of the schedulers still adds its whole length.

## Left as it is: `fleet-1000`

Its slowest repairs are planned waits for joiners, on which a join now runs for 4.7 s where a whole copy took 3.9 s. Spares are a seventh of a correction's bytes.
Dropping them would meet the limit of amplification on every seed, but each straggler would then cost its correction two more cycles. That was not run.

## A new leader

It split nothing until most workers had reported, and never asked again: on real processes, one correction took 4.9 s instead of under 1 s. It now asks in each step until all have reported.

## Disks without a reported rate

A worker reports its rate only after its process has written a large copy. Until then the planner assumed 200 MB/s. A late build also got its six free cycles again from the moment it was found late.
The default is now the median of the worker's pool, and the free cycles count from the assignment. Both together, on three seeds:

| slowest edit, s | before | after | cost |
| --- | --- | --- | --- |
| 500 workers with disks of 40 MB/s | 8.0 to 14.7 | 6.4 to 7.4 | up to 7% more from the origin |
| 500 unequal workers | 15.1 to 15.4 | 7.4 to 8.5 | up to 14% more |
| 24 disks of 10 MB/s and 6 fast ones | 8.5 to 9.2 | 7.2 to 7.6 | fewer bytes in all |
| 240 small edits, then one of 5 GB | 6.1 | 6.1 to 6.9 | 99 to 117 GB moved instead of 66 to 72 |

In the last, builds of 6 s were measured as 10 s, because simulated progress came in whole cycles, and a sixth of them were split.
Deducting half a cycle from each sample brought that to 67 to 79 GB and 6.4 s, and changed none of the other three.

## The worst random fleets

In seven fleets, single corrections of 30 to 125 s had two causes: the limit on the delay of repairs, in fleets of under 70 workers, and a burst of the same author, whose corrections share one queue. Both are intended.
