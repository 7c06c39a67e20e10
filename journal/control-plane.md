# The control plane under a protocol driver

## Problem

The simulator runs the cores but no sockets, TLS, goroutines or garbage collector, and real processes stop at about 1,000 nodes. Nothing measured a scheduler with 20,000 connections or 5 million chunks. docs/performance-control.md has the method and the current figures.

Every number here comes from a shared machine at a load average of 50 to 770 on 32 cores. CPU times, bytes and memory are fairly reliable; wall times are not. "Before" is commit 9f8eead: the tag `baseline` lacks the metrics that the driver reads. There was time for two runs of it against three of later builds, not for three clean alternations.

## The driver

- 21,000 connections exceed one process's open files, so workers run in child processes of 7,000. One listener in each answers all probes, and selects the certificate by SNI.
- 1,000 snapshots of 650 MB fit nowhere. A Connect codec hashes each message, and only the first gateway decodes and applies it. The others check that their base has the same checksum.
- The catalog goes through the real planner, with a 20 ms cycle and an unlimited budget. That is slow: 5,500 chunks/s with 20,000 workers, so 15 minutes for tenfold.yaml. It is the reason why most rows at that size are unmeasured. Seeding a checkpoint, as the simulator does, would be better.
- At normal priority, 200,000 chunks took 42 to 181 s to place; as a backfill, 19 to 32 s. The profile showed `searchRung` visiting the fleet in vain, probably because a deadline of three 20 ms cycles admits no worker.

## Changes

| change | evidence | gain |
| --- | --- | --- |
| Wait for a message's first byte before `Receive` | 225 of 430 MB of the leader's live heap were Connect's pooled buffers. Connect takes one before it blocks, so every idle stream pins one, and the pool keeps the largest. | Leader's peak 1,494-1,544 MB to 653-712 MB. The next two changes and the GC percentage are in that figure too. |
| Full snapshot in columns | `BenchmarkTenfold`: each small page also updated the replica counts of 20,000 workers, so column pages hold three times the chunks. | By itself, at 5 million: 242 to 84 MB; encoding 2.0 to 0.9-2.2 CPU s; receiving 24.9 to 5.3-9.4 CPU s. Real gateway, three alternations: 16.1-19.6 to 11.1-11.8 CPU s, and 1.02-1.13 to 0.87-0.97 GB. |
| Gateways share one recent snapshot, encoded once | Each stream built and marshalled its own pages. | With columns: 300 gateways restart in 0.9-9.6 s instead of 8.4-20 s, at loads of 350-590. Encoding is once for each scheduler instead of once for each gateway. |
| GC percentage falls from 100 to 30 as the live heap grows | A 650 MB snapshot could reach 1.3 GB, and a 2.9 GB state 5.8 GB. | By itself, a gateway's peak at 5 million: 0.87-0.97 to 0.80-0.88 GB, for 11.4-13.9 instead of 11.1-11.8 CPU s. Its cost under query load is not measured. |
| The state indexes irregular versions | A new leader scanned the catalog twice under the mutex. | By itself: 2.5 to 0.17-0.22 CPU s at 5 million, the latter with 50 workers draining. The plan is unchanged, because the order is still by ID. |
| Settings reach workers as a delta | Every `config set`, `pause` and revocation built all full assignments under the mutex. | 0.19-0.58 to 0.02-0.19 s for the call at 200,000 chunks. It is now proportional to workers, not replicas. |
| Nodes' events queue before the core's mutex | Go's mutex is FIFO under contention, so a cycle waited behind thousands of streams. | Not isolated. Longest timer delay while 20,000 workers start: 2.9 s at load 146 before; 0.45 s at load 65 after, with paced starts. |
| At most 8 TLS handshakes for each core; a deposed leader drops its queued probes | See below. A deposed leader had 10,135 probes queued. | Not isolated. |
| An import's dry run has 8 batches in flight; plain URL segments are not decoded | The dry run of 5 million chunks alone took 5 minutes at load 400, with the leader mostly idle. | The whole registration takes 199 s at load 75. No gain is visible at 200,000: 8.5 s before, 5.2-10.2 s after, and one run of 147 s before at load 600. |

## What failed

Starting 20,000 workers at load 500-700 collapsed three times. Thousands of runnable handshakes delayed Raft's heartbeats beyond the 625 ms lease, the leader stepped down, barriers stopped, and every worker reconnected. I guessed that limiting handshakes would cure it. It did not, and neither did pacing the starts: each scheduler got about 0.7 core, and leadership was lost with only 7,600 workers connected. The same start took 46 s at load 65. So the limit is kept on reasoning, not on a measured gain. A fleet that backs off while there is no leader would be the next thing to try.

In some mass restarts, 4 to 416 gateways lost their first connection and retried; the two runs before the changes had none. In a run that printed the errors, those that I read were HTTP/2 ping timeouts, which are 1 s on a first connection, on saturated cores. Why the faster transfer causes them is not established.

## Suspects that were not the problem

- A delta was already marshalled once for all gateways.
- Heartbeats: the leader of 10,000 workers and 1,000 gateways uses 0.3 core in all.
- A checkpoint is expensive (49 CPU s and 5 GB of garbage at 5 million), but runs outside the mutex. The longest timer delay during one was 18 ms at 200,000 chunks and 493 ms at 500,000. It is the best next target.
- `FindVersions` is not on any measured path, and is unchanged.

## The soak

The 45-minute run used a build with the first two changes, the shared snapshot, the settings delta and the event queues. It predates the GC percentage, the handshake limit and the index of irregular versions.
