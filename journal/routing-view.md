# Full snapshots without a second copy

## Problem

Each scheduler kept the gateways' routing snapshot beside its state: 0.5 GB at 5 million chunks, built at every start and again at the end of a recovery. It needed that copy for two things: the checksum of each delta, and a snapshot that stays the same for the seconds or minutes of a transfer.

## Options

| option | outcome |
| --- | --- |
| Build the snapshot when a gateway asks | Not built. The peak stays, and each cold start waits for the build. |
| The checkpoint's copy-on-write view | Not built. It is in ID order, whereas a gateway builds several times faster in key order. Each commit also pays for each open view, and a view must be released. |
| An inverse delta in the history, so that any kept number can be sent | Not built. It doubles the history, of up to 100 MB. |
| **The current state and an undo log** | Chosen. |

A commit already records each version's former entry, to find what its delta must carry. Subtracting that entry's hash and adding the new one gives the checksum. The former entries are also appended to a linked list, of which the state holds only the tail. A view holds the node of its commit, and folds the later nodes into a map when it is read. So a commit costs the same with any number of views, and the collector frees what no view needs. Datasets, workers and settings stay in a snapshot without chunks, so the checksum's rules are written once.

## Results

`go test ./internal/scheduler/checkpoint -run '^$' -bench State -benchtime 1x`, one run each on a busy machine: the step `routing` takes 0.3 s at 5 million chunks and 0.6 s at 6.5 million, and keeps no memory. The rest is in `docs/performance-control.md`.

## Costs

- A scheduler no longer applies its own deltas, which had checked them for overlaps. Gateways make that check. In the simulator, the checker now applies each delta, so it compares two independent computations of the checksum. Two property tests read a view of every commit after all later ones.
- A transfer reads scattered rows. Encoding 5 million chunks first took 3.6 s, of which 1.2 s were cache misses on the workers' rows, just for their IDs. Those are now an array.
- While several gateways get one snapshot, its encoded pages are kept: 82 bytes a chunk, as before.

## What failed

**The view first took the core's mutex for each batch.** A leader with 1,900 suspect workers of 15,000 replicas each ran cycles of up to a second back to back, and a transfer got one batch between two. Thirty gateways took 119 s. This also explains the checkpoint download of 42 s in `compact-state.md`. Views conflict only with `Apply`, so they now have a mutex that only `Apply` shares. The overload did not recur in later runs, so that change has no figure of its own.

## The history of deltas

The design asks for the deltas of the retention. They are now kept for that long, but never above the size of a full snapshot, which would be the cheaper answer. Older ones stay up to a quarter of that size.

## The gateway's start

| change | effect at 5 million chunks |
| --- | --- |
| A block's digests have their own allocation. With its columns they had taken about 2,400 bytes, in the size class of 2,688. | 100 to 92 bytes a chunk |
| Four goroutines sort the runs of the version index. | `BenchmarkColdBuild`: 2.7 s to 2.3 s, one run each on a busy machine |
| The next page is decoded while the last is applied, and built while the last is sent. | not timed apart |

## What stops the remaining targets

- **The leader's 3 GB at `tenfold.yaml`:** it has 3.2 GB, against 3.8 before. The state is 1.5 GB. A node's stream takes about 95 kB, half of it the stacks of five goroutines, and a scheduler has 5,000 to 11,000. Delivering reports on the receiving goroutine would save one, but a busy core would then get every outdated report. Not tried.
- **A gateway's empty start in 3 s:** 3.6 s, as before. Applying the pages takes about 2.3 s on one core. The overlap of decoding gained nothing that one run shows, or only made up for the slower source. All 1,000 gateways took 92 s against 78 s, in one run each, and the first of those runs waited for its host's CPUs.
- **The leader's CPU time at Fathom's size:** in three pairs of simultaneous runs of `soak.yaml` on a busy machine, 0.47, 0.40 and 0.47 cores against 0.42, 0.36 and 0.38 at 673dc45. The core's mutex has 15% of the profile, of which the committee is a third. The rest is the goroutines and system calls of HTTP/2. `GOMAXPROCS=1` used 0.24 cores against 0.30, but its slowest commit took 2.3 s to reach the gateways. Rejected.

## A second look at those targets

All of this ran on a busy machine.

- **The leader's CPU time.** The nodes' side of a control stream already used raw system calls, and the scheduler's did not. With them, three pairs of simultaneous runs of `soak.yaml` had 0.35, 0.32 and 0.31 cores against 0.38, 0.36 and 0.35. Kept.
- **The gateway's start.** The scheduler builds the pages on one goroutine: 1.5 s to read 5 million rows, 1.0 s to write the columns, 0.8 s to marshal them. I guessed that reading the next batch meanwhile would save a third. Encoding 2 million chunks then took 353, 489 and 349 ms against 403, 370 and 506. Real starts took 3.2 to 3.8 s against 2.4 to 3.5 s, at twice the load. Rejected. A start from the gateway's own file takes 2.2 s, so the source can save little.
- **The leader's memory.** With 5,900 streams it was 2.76 GB: 1.8 GB of live heap, 0.3 GB of stacks, and the collector's headroom. A follower with 7,300 had 2.96 GB. So the target depends on the share of the workers that chose the leader. Nothing large is left but the state and the goroutines of each stream.
- **The import.** Of the three schedulers' 46 CPU-seconds, the collector had 11, `Apply` 6, decoding 4, and the URL checks and a checkpoint 3 each. No simple cause was found.
