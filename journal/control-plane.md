# The control plane under a protocol driver

## Problem

The simulator runs the cores but no sockets, TLS, goroutines or garbage collector, and real processes stop at about 1,000 nodes. Nothing measured a scheduler with 20,000 connections or 5 million chunks. docs/performance-control.md has the method and the current figures.

The sections up to "The soak" are the first round. Every number in them comes from a shared machine at a load average of 50 to 770 on 32 cores. CPU times, bytes and memory are fairly reliable; wall times are not. "Before" is commit 9f8eead: the tag `baseline` lacks the metrics that the driver reads. There was time for two runs of it against three of later builds, not for three clean alternations.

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

# Second round: the full size, and the collapse

The runs had 14 cores of their own, or 7 when two ran side by side. "Before" is dd75140, which has the new driver and the old product. Few changes were measured alone, and none in three alternations: a full-size run takes 17 minutes.

## The initial placement

It ran at 5,000-6,000 chunks/s because the leader planned and applied cycles 100% of the time: about 0.2 s of wall time for each, on 14 saturated cores, with a third of the leader's CPU time in the garbage collector. The profile had no single hot spot, and a real fleet's budgets allow 460 chunks/s, so the product is not the limit. The driver now writes a checkpoint with the catalog placed: 56-74 s to write and 57-79 s to load, instead of 15 minutes. The price is that no run shows the leader's memory after a real placement of all 5 million chunks; it was 4.4 GB after 0.9 million.

## The collapse

`scenarios/control/starved.yaml` reproduces it with the three schedulers on two cores and `GOMAXPROCS=12`, like processes on a busy host. All 20,000 workers start at once. There were four feedback loops, and each fix exposed the next.

| build | result |
| --- | --- |
| before | Two of two runs collapsed. One had no leader from 43 s until it was stopped at 3.6 min. The other lost six leaders in 92 s, and then had none for the remaining 95 s. Under 9,000 streams were open. |
| + throttle on workers' connections, own handshake slots, batched events, pings by the cluster's interval | Registration reached 19,997 workers in about 150 s, with two elections. The last three hung by a bug of the driver: it lacked the shells' second `Reconnect`. |
| + handshakes queue at the throttle one at a time | Registration: 92 s, one election. With a placed catalog it stuck at 12,000 workers: cycles held the core's mutex for two thirds of the time, and 14,491 dead streams waited for it while more were admitted. |
| + an event batch may last as long as it waited; no admission while the core is behind | 14,900-18,100 workers after 2 minutes: about 7,000 pings timed out every 15 s. |
| + pings are suspended after a refusal or a timeout | Connected in 56 s. After a failover, 9,441 workers became suspect and their repairs kept the leader busy. The restarted scheduler needed 118 s, because it spent its time on handshakes that it then refused. |
| + no verdicts during refusals; 20 handshakes/s while recovering | Connected in 79 and 48 s. Restart 39 and 11 s, the latter after the workers had reconnected. |

Go has no goroutine priorities. The throttle is a mutex whose holder calls `runtime.Gosched` after each 2 ms of estimated work, so the run queue stays short and the rate follows the CPU time that is left. The earlier limit failed because 8 handshakes a core and 128 probes are themselves half a second of run queue at 0.7 core. Under the throttle the leader still changed two to four times in a run, probably during garbage collections, but each election took seconds and no longer disconnected the fleet.

Wrong guesses:

- That Raft's heartbeats were the whole problem. The third row has one leader throughout, and is as stuck.
- That a fixed 2 ms batch would be fair. A thread that loses its core uses that up in one event.
- That the ping timeouts of a mass restart came from the transfer. A first connection kept the default interval's 1 s timeout for life, and its workers pinged twice between heartbeats at a 5 s interval. Go's HTTP/2 cannot change those timeouts, and it also counts the node's own delay. Pings are now requests, and the connection's reader gives the verdict.

The costs: a worker leaves a silent scheduler after 3.1-3.6 s instead of 3.1 s, or after 6 s while its pings are suspended. The leader of fathom.yaml used 0.35 core against 0.29 before, in one pair of 40 s runs. The first round's 0.15 core was the same work on an overloaded machine; I did not find out why that is cheaper.

## Gains at the full size

| change | before | after |
| --- | --- | --- |
| Pings as above | 490 of 1,000 gateways disconnected in a mass restart of 47 s | none, in five restarts |
| All of the previous section, uncompressed assignments, and 2,000 registrations a cycle instead of 500; not isolated | 20,000 workers register in 45 s (paced), and reconnect in 45 s with a timer delay of 2.9 s | 16-20 s; 19-25 s with 30-76 ms |
| A checkpoint copies versions under the mutex and allocates nothing for them; klauspost's gzip; 1.5 GiB of heap headroom instead of 30%; not isolated | 43 s, timer delay 356 ms | 17-21 s, 3-9 ms |

Commit to last gateway needed no change: the earlier 104 ms was the maximum of 73 commits on an overloaded machine.

## Open

- When a worker's condition changes, the planner queues all of its versions, and reviews 4,096 in a cycle. Those of dead workers now go first, and then those of suspects. A chunk of a new suspect still waits behind those of earlier ones, which is unmeasured at the full size.
- Loading a 5-million checkpoint takes a minute, and over half of its CPU time is garbage collection.

# Third round: what grows

## Problem

In 45 minutes of soak.yaml, the leader's resident memory rose from 467 to 514 MB and its data directory from 25 to 55 MB. Commit to last gateway had a p99 of 121 ms, on cores that other benchmarks shared. Two compactions cannot tell a plateau from a leak, and neither figure measures data in use.

## Method

The driver now reports the live heap, the mapped files and the log's contents. turnover.yaml has a small state and 60 corrections a second, so a leak stands out; the difference of two heap profiles then names it. A second run had soak.yaml's fleet and catalog, 10 gateways, a 100 ms cycle, 10 s of retention and five times its worker events. In 18 minutes it made 108,000 corrections and 14 compactions, before the changes below.

| what grew | verdict | change, and its gain by itself |
| --- | --- | --- |
| The data directory | Bounded. The log's commands oscillated between 1.6 and 7.2 MB in the second run. bbolt's file reached 34 MB at the fifth compaction and stayed there for nine more. So 55 MB was that file and a 21 MB checkpoint. | none |
| Resident memory at a compaction | Bounded. Deleting entries touches the pages of the mapped file: 9 MB at once, and 45 MB of mapped files in the end. | none |
| TLS sessions of probes | A leak of about 5 kB for each worker ever probed, up to the cache's 32,768 entries. Only the leader's profile had it. | Probes cache no session. From minute 4 to 10 of turnover.yaml the live heap went from 23 to 31 MB before, and from 19 to 23 MB after; one run each. |
| TLS sessions of a gateway | The same cache. Inferred, since this driver sends no queries. | The sweep of idle connections deletes the sessions of removed workers. Not measured. |
| `Version.Replicas` | Bounded, but `append` doubled 96 bytes to 192 at a chunk's first move. | It grows by one record, to 128 bytes. Computed: 13 MB less at 200,000 chunks and 320 MB at 5 million, once all have moved. |
| The snapshot's index of versions | Bounded by the tree's merging. A full snapshot fills its leaves, and random replacements thin them out. The gateway's resident memory went from 87 to 97 MB in the second run, and it peaked at 101 MB during a scheduler's restart. That run did not reach the plateau. | none |
| Outcomes, receipts and tombstones | Unbounded: 68, 48 and 48 bytes each, measured on a million entries. That explains the slope that is left: 3.6 MB for those 22,000 corrections. | none |

Expiring the history would flatten the line, but a late retry would then be applied twice. Each record has 32 bytes, so denser pages would save at most 40% and leave the slope. Only an index on disk removes it from memory, at the price of I/O in the state machine. Neither was built.

A wrong guess: from a coarse heap profile, I took the B-tree's shared arrays for the cause of 360 bytes for each correction. Half of that was the TLS sessions.

## Commit to last gateway

On 7 cores of its own, soak.yaml had 9 / 28 / 76 ms (p50 / p99 / max) in 3,254 commits with one compaction, without a change to that path. The second run above had 17 / 116 / 337 ms, at 36 times the corrections and on 5 cores that it shared with builds, tests and another cluster.

## The scan for overdue workers

Each report batch visited every alive worker that had been silent for 1.5 heartbeats. Now each forwarding scheduler has a queue of its workers that are not overdue, in the order of their last reports. The scan stops at the first that is too recent, or for which that scheduler gives no evidence. Only late workers within their jitter allowance are visited again; a heap by deadline would avoid that, but would cost log n for every report.

`BenchmarkBatchWithSilentWorkers`, with 20,000 workers, in three alternations:

| a third of the workers are | before | after |
| --- | --- | --- |
| overdue | 45-64 µs | 43-75 ns |
| silent, because their scheduler forwards no report | 252-402 µs, 220 kB | 29-61 ns, no allocation |

At 30 batches a second, the old scan took at most 1.2% of a core, so no target depended on it.

## Three runs of tenfold.yaml

At bce6cc7 on shared cores, 76d4574 and 0c5a0d8, commit p99 was 86, 124 and 70 ms, the slowest failover 2.8, 2.6 and 2.3 s, and the slowest cold start 9.3, 3.8 and 8.2 s.
Two observations are not diagnosed: a timer that was 1.2 s late after a failover in the first run, and 48 disconnects in a mass restart of the last, beside eight simulations.
