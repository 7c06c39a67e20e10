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

### Cache misses

fathom.yaml once took 4.3 minutes, and later over 5.7. Load explains most of that: bce6cc7 took 402 s on four shared cores, and 223 to 304 s on an idle machine.
On a copy of 56 minutes, it took 42, 44 and 40 s against 35, 43 and 38 s for the tag `baseline`, so a regression of about 10% is possible.

Each worker's memory leaves the cache between its events. Lookups in maps with 64-bit keys alone took 14% of the profile, half of it for the three lookups of one version in each range of a download.
The gains below are in virtual time for each second of fathom.yaml, in one to three side-by-side runs of 20 or 30 s on a busy machine, where a miss costs most.

| change | gain by itself | kept |
| --- | --- | --- |
| `cachedmap`: the last written entry is inline, for a worker's replicas, downloads and files | 5% | no |
| `PREFETCHT0` of a process's working set, three events ahead; contiguous streams | 21% | the streams |
| `PREFETCHT0` of the leader's records for 32 reports, and along the planner's queues; the planner's nodes in a slice | 25% | no |
| events copied by field, a heap search without branches, no nil check of the node in a broadcast, a cached `exp` | 10% | yes |
| plain loads in Go: the working set at its event, and the leader's records for 32 reports | 12%, 32% | no |
| plain loads for eight events at once | 0% | no |

The prefetch instruction needs assembly, which the project does not use; 01799fa has that form. It was 37 to 44% faster than plain loads on the busy machine, because a load
blocks retirement and a prefetch does not. The plain loads were 23% of the profile. Alternating runs:

| input, machine | figure | bce6cc7 | 01799fa, assembly | d5f1050, plain loads |
| --- | --- | --- | --- | --- |
| fathom.yaml, idle | wall time, s | 223, 234, 304 | 165, 166, 192 | |
| | cycle p99, ms | 2.9, 3.0, 3.4 | 2.7, 2.7, 3.2 | |
| fathom.yaml cut to 4 h 20 min, idle | wall time, s | 78, 91, 76 | | 75, 66, 68 |
| | cycle p99, ms | 2.6, 3.1, 2.7 | | 2.7, 2.5, 2.5 |
| tenfold.yaml, four cores of a busy one | wall time, s | 410, 384 | 309, 297 | 335, not alternated |
| | cycle p99, ms | 25, 26 | 28, 27 | 26 |

The first two builds give identical reports, apart from times. With several runs sharing the four cores, bce6cc7 had a cycle p99 of 6.7 ms on fathom.yaml and 53 ms on tenfold.yaml.

**Only the changes inside the simulator were kept.** On an idle machine all of them together gained 13%. That does not pay for `unsafe` loads in the leader and a second map type in the worker's core. d5f1050 has them.

**Wrong guess.** I expected prefetching in the planner to shorten the cycle p99. It did not, and was removed. A long cycle is about half planning and half applying, and no function has over 6% of it.

Not tried: a `ReadCounter` without a map, which is about 8% of the profile.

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
