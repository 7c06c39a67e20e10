# The simulator

## Problem

The planner has to be judged on 2,000 workers for 13 hours and on 20,000 workers with 15 million replicas, with the
promises checked, in minutes. The run must use the product's cores, and must not believe what they report.

## Design

| question | options | choice |
| --- | --- | --- |
| Concurrency | one goroutine; parallel workers within a latency window | one goroutine. Determinism is free, and the window is zero at `network_latency: 0`. The parallel form was not built |
| Event queue | one heap; a ring for messages with the common latency beside a 4-ary heap without pointers | the second. The queue is 4% of the profile of fathom.yaml. A single heap was not measured |
| Faults | queues that are flushed when a fault ends; an end time on each link and process | end times. A scenario gives each duration in advance, so a partition or a pause only moves an arrival time |
| State copies | one for each node; one shared | both. Small fleets give each node its own, which tests replay, checkpoints and checksums. Large ones share it, unless a scheduler is paused or partitioned and so must fall behind |
| Overload | refuse each sampled attempt at random; solve for the rates first | solve first. A sampled query retries about ten rounds and competes with nothing, so independent refusals would nearly always let it through. `solveAcceptance` iterates to the fixed point of retries and capacity, and a read is doomed or not at its start |

### A wrong guess: lagging gateways

The first model delayed deltas and delivered heartbeats at once. On f3-stale-gateways.yaml it gave 3,880 avoidable failures
in 1.0 million queries. The gateway core keeps one pending acknowledgement, which suffices on an ordered stream, so with
heartbeats ahead of deltas it considered itself stale. No real stream reorders. Delaying the whole stream at once does not
work either, because the gateway abandons a stream after three silent heartbeats. The lag now builds up at half speed, which
gives 20 avoidable failures in 0.3 million queries, of the kind described below.

## Speed

All times are from a shared 32-core machine with a load average of 50 to 400, so they are upper bounds. The profile is flat
and bound by memory latency: each heartbeat touches each worker in five phases, about 5 µs in all under that load.

| change | input | before | after |
| --- | --- | --- | --- |
| 300,000 sampled queries in place of 1 million | fathom.yaml cut to 81 minutes | 91 s | 65 s, 66 s |
| `MADV_HUGEPAGE` on the heap | the same, run side by side | 65 s, 66 s | 61 s, 63 s |
| a fault flag on the stream, so that a broadcast reads no node memory | | 3.6% of the profile | not measured by itself |
| all three, under a lower load | fathom.yaml | 656 s | 378 s, 0.8 GB |

The 5-minute target for fathom.yaml is not met under this load, and has not been measured on an idle machine.
The largest costs in the cores are the leader's handling of reports (11%), building worker reports (7%), and `Planner.Plan` (5%).

## What it found

3,000 random schedules of 3 to 12 faults on 12 to 16 workers, with random message delays, found two bugs. Both have a
regression test.

- The worker charged the unread bytes of a cancelled range for one cycle from the cancellation. They can arrive a round trip
  later, and then shared a cycle with the next range: up to twice the budget, in about 5% of the first 1,000 schedules. They
  are now charged for two cycles, which is exact while a round trip is shorter than a cycle.
- The snapshot checksum included the last version ID, which a submission raises without taking a number. A scheduler that
  rebuilt its snapshot from a checkpoint gave a published number another checksum.

### Open: the stale rule refuses reads that P1 covers

chaos.yaml has 46 avoidable failures in 300,000 queries, and f3-stale-gateways.yaml 20. In those examined, a stale query was
refused a replaced version although its snapshot was covered at its start:

- a gateway that is cut off becomes stale up to two heartbeats before its snapshot leaves the grace window;
- a long query starts stale during a scheduler outage, on the newest snapshot, and reaches a chunk that was corrected afterwards.

Both follow from the rule as designed. They would disappear if a stale query sent its age, and the worker refused a version
only after knowing it to be replaced for `grace_window` plus that age. The price is that an isolated gateway serves a replaced
version for one grace window, as a fresh one already may. This is not built.
