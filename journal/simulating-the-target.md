# Simulating the growth target

`scenarios/target.yaml` has 3,000 workers, 6.5 million chunks and 45 million replicas. A provider with 30% of the workers fails at the peak of the queries, together with the leader. `sim` should finish it within 20 minutes, and **does not**.

## The one full run

At 79ed4502, on 32 cores with a load average of 60 to 330, it took 27.6 minutes, 2,629 s of user time and 20.5 GB. The preload took 260 s, and each simulated second of the repair 1.75 to 2.6 s.

| | result |
| --- | --- |
| violations | 0 |
| appends | p50 1.46 s, p99 3.80 s, max 17.6 s |
| rewrites | p50 2.67 s, p99 7.28 s |
| edits | p50 2.86 s, p99 7.18 s |
| reorganizations | p50 3.00 s, p99 8.14 s |
| simulated queries | 277,037, none wrong or failed; p99 191 ms |
| planning cycle | p50 67 ms, p99 544 ms, max 8.56 s |
| unavailable | 1,308 chunk-seconds |
| repair | 50 TB, all from the origin; 5.6 million chunks are still below their floor at the end |

The run ends 11 minutes after the failure, so it does not show how long the repair takes: the report's repair times are cut off there.

## Changes

These were measured at a sixth of the size. The full run includes the first three.

| change | gain |
| --- | --- |
| gateways skip the records of retired replicas | 9.5 s of a profile of 68 s |
| a lost copy is a flag, not an entry of a map | 5 s |
| an append at the head inserts no rank | 2.6 s |
| one garbage collection a minute, and parallel loading of workers and lookups of ranks | 157 to 144 s, user time 204 to 128 s, memory 3.9 to 5.6 GB; an identical report |

The last row is not measured at full size, where memory may reach 35 GB.

## What remains

At full size the garbage collector ran without a pause and used about half of the CPU time. The last row addresses that.
The planner has 37 to 49% of the main thread during the repair. `demandQueue.mergeInserted` has 30 to 40% of the planner, because it moves the whole queue of 5 million entries in each step. A real leader pays that too.
After it come the sort of P11's samples and the scans of the queues in `workercore`.
