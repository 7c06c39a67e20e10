# Generations in the product

[generations.md](generations.md) has the rules and their model. This file has what wiring them in has changed or found.

## Where the code differs from the plan

| plan | built | why |
| --- | --- | --- |
| `Cycle.publish_generation` | The publication of one change publishes all generations up to its own. One without a decision is published by any command that reports it as archived. | A cancellation or a new dataset then needs no planner, and every consumer of the record of a publication stays. |
| The queue is derived from the changes. | It is in the placement's checkpoint. | An empty generation has no change, and a seal publishes the whole queue anyway. |
| `ends_commit`, and a load that drops a tail | A full segment completes its generation. | Each record has its generation anyway. |
| The leader reserves the rollover. | The state machine does, at step 4,096. | It needs no input. |
| Each seal starts the rate's credit at zero. | So it does, but a new or converted cluster has an hour's credit, which its anchor includes. | Imports and tests begin with bursts. |

A commit learns its number only at its publication, because the floors must be checked after its other operations. Its earlier operations keep `base + 1`, which no snapshot has. So code must compare with the base, and never test a number for equality with the commit's.

## What sparse numbers broke

No test failed for the first three. They were found by reading each use of a number.

- A replica's row stored its commit as a 32-bit offset, and would have overflowed into a separate record after 4,096 generations. It now has the whole number: 10 bytes instead of 8, and at most 524,288 workers instead of 16 million.
- The collector, the probe of a new incarnation, the hold of a publication and two floor checks of the bench's checker tested for equality with the commit's number, or subtracted one. Each would have skipped a change that a later generation publishes.
- The reports of `sim` and `bench` plotted the watermark's lag as a difference of numbers. They plot its age.
- Schedulers shared a full snapshot at each number that 64 divides, which is every generation's first. They count commits.
- A recovery recognized the versions that it had published by their number. They now keep their own, so the catalog stores the lowest.
- A stamp can exceed the current number. A request that had seen it was stale until its publication, so it carries the highest stamp that it has seen.

## Order has a cost in a failover

One decided change with a silent holder delays all later ones. Append times in seconds, from `sim` with 200 appends/s on three continents:

| scenario | | before | in order | with withdrawals |
| --- | --- | --- | --- | --- |
| `live-head.yaml`, seeds 1 to 3 | p50 | 1.13, 1.13, 1.13 | 1.13, 1.13, 1.13 | not run |
| | p99 | 1.28, 1.27, 1.26 | 1.28, 1.27, 1.26 | not run |
| a minute of it, in which 30% of the workers and the leader crash, seeds 1 to 3 | p99 | 5.59, 4.77, 5.60 | 13.37 (seed 1) | 5.59, 4.78, 5.62 |
| that minute without the leader's crash | p99 | 3.57 | 3.57 | 3.57 |

A new leader publishes only for holders that it has heard, and its grace period postpones their verdicts. So it now withdraws a decision that is not ready after a quarter of a heartbeat interval, if anything else waits. Every withdrawal first waits until most of the committee has reported or has no lease, as the model demands, and for at most one lease.

## The rate

Each reservation adds 50 ms to a debt, which monotonic time lowers. In debt, decisions continue ten times a second, and calls that reserve a generation are refused above one second. Without the initial credit, as after a seal or hours of that load, the appends' median rose from 1.14 to 1.16 s and their p99 stayed (one seed).

The first version refused every call at that limit, and counted only committed time. Each barrier in flight then looked like a heartbeat interval of debt.

## Rewinds and rollbacks in the simulator

`TestRandomClustersWithRewindsAndRollbacks` sets the schedulers back to an earlier log, or lets them recover from an earlier archive, under running nodes. The real core must stop that branch, and a recovery from the intact archive ends it. A rewind keeps the cores' memory, and the archive's conflict is modelled. It has no accepted loss and no copy of a cluster; `e2e/history` has both.

It found no fault of the rules. Its first failures were its own: it used archives that had never existed, and counted a lost step as a newer snapshot.

## What remains

- Repeated recoveries still postpone the deletion of surplus copies. The archive does not know which copies were listed, and generations do not change that. Workers would have to store and report since when each copy is retired.
- A change waits for the archive and the committee twice.
