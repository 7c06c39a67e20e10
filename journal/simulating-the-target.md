# Simulating the growth target

`scenarios/target.yaml` has 3,000 workers, 6.5 million chunks and 45 million replicas. A provider with 30% of the workers fails at the peak of the queries, together with the leader. `sim` should finish it within 20 minutes, and **does not**.

## The first full run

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

## Two further runs

Both had `GOMAXPROCS=6` and `GOMEMLIMIT=23GiB`, peaked at 24 GB, and kept every promise.

| | demands in blocks | also last copies first, lazy sweeps and pipelined cycles |
| --- | --- | --- |
| load average | 60 to 125 | 100 to over 400 |
| wall time; user time | 25.3 minutes; 2,075 s | 44.4 minutes; 3,081 s |
| planning cycles: count; p99; max | 7,944; 293 ms; 4.0 s | 37,070; 303 ms; 50 s |
| rewrites, p99 | 7.7 s | 5.8 s |
| edits, p99 | 7.0 s | 4.9 s |
| appends, p99; max | 3.7; 18 s | 4.1; 34 s |
| unavailable chunk-seconds | 1,352 | 487 |
| chunks below their floor at the end | 5.61 million | 5.59 million |

The load makes the second run's times useless for a comparison, so it is unknown what the later changes cost or gain there. Its slower appends were not traced.

## What remains

The profile of the repair is flat. The planner has about 28% of the main thread, the workers' queues 12 to 17%, and commits and reports about 20%; the hottest lines are cache misses. The live heap is 16 GB: 6.4 GB for the workers' replicas, and 2.5 GB for the planner's tasks. Twenty minutes need an idle machine, or workers that are simulated in parallel.
