# Compact state and paged checkpoints

## Problem

A scheduler of 6.5 million chunks and 45 million replicas needed 12.9 GB and 96 s to start. Each replica took 40 bytes and two pointers, each version sat in five general indexes, and a start decoded one protobuf message for each version and replica, on one core.

## Rows

The design asked for pointer-free pages that need no decoding. Only replicas and the workers' indexes became that. These options were compared by reasoning, and only the last was built:

| rows of versions | fault |
| --- | --- |
| pages with reused slots | The planner keeps handles of versions that have ended. Each would need a generation check, and a missed one names another chunk. |
| pages without reuse | One merged chunk among a thousand expired appends keeps its page, so memory follows the history. |
| one allocation each, of exactly a size class | The garbage collector still visits two objects for each version. Chosen. |

| bytes for each chunk of seven replicas | |
| --- | --- |
| catalog row, with the URL as a shared prefix and the hash | 176 |
| placement row | 48 |
| replicas, and their entries in the workers' indexes | 64 + 28 |
| two indexes by ID, one by key, one by contents | 40 |

A replica has no position in its worker's index. A linear search would make the deletion of a dataset quadratic on a small fleet, so that index is a sorted list of blocks.

## Checkpoints

A page holds up to 256 versions as varints, and pages are decoded in parallel. Rows that are allocated one by one must be copied anyway, so fixed widths would save little and enlarge the file. S2 replaces gzip, which spent its time on hashes. One flipped bit can turn an S2 block into one that readers skip, so a checksum of all records ends the stream.

`go test ./internal/scheduler/checkpoint -run '^$' -bench State -benchtime 1x`:

| one run each, on a shared machine | before | after |
| --- | --- | --- |
| 5 million chunks of 3 replicas: heap; checkpoint, in bytes a chunk | 692; 146 | 307; 84 |
| 6.5 million of 7: the same | 878; 157 | 356; 94 |
| its decoding; encoding | 87 s; 25 s | 7.7 s; 3.6 s |

The rows, the pages and S2 were not timed apart.

One run of `bench-control` had `scenarios/dense.yaml` with only 4 gateways, and all processes on six shared cores. The leader peaked at 4.02 GB against a target of 4, a scheduler restarted in 11.1 s against 10, and a failover took 1.7 s against 3. Downloading a checkpoint from the busy leader took 42 s; `routing-view.md` has the cause.

## Garbage collection

Go lets the heap double. A scheduler now allows a tenth, or 256 MiB, or four seconds of its allocations, whichever is most. A fixed tenth would collect about seven times as often during a start.

## History

A first benchmark published appends with idempotency keys, and merged each thousand. From 0.5 to 2 million appends, the heap went from 240 to 243 MB and the checkpoint from 40.3 to 40.4 MB, beside 1,500 more live chunks.

`go test ./internal/scheduler/catalog -run '^$' -bench YearOfAppends -benchtime 1x -timeout 0` adds an upload and a call's receipt to each append, and collects the merged objects. It was stopped after half of its year:

| day | appends, in millions | live chunks | heap | checkpoint |
| --- | --- | --- | --- | --- |
| 15 | 1.3 | 1,296 | 354 MB | 50.9 MB |
| 30 | 2.6 | 2,592 | 367 MB | 53.2 MB |
| 91 | 7.9 | 7,862 | 375 MB | 53.5 MB |
| 182 | 15.7 | 15,724 | 382 MB | 53.9 MB |

From day 91 on, that is 930 bytes of heap and 50 of checkpoint for each further live chunk, which has its own page in the tables by ID and the record of its upload. So the history is bounded, at about 365 MB. `TestMergedAppendsLeaveOnlyTheirLiveChunks` checks the same with a thousandth of the limits. Without `origin gc`, the record of each uploaded object stays, as the object does.

## Wrong guesses

- **The index by contents looked cheap,** as one map of 32-bit hashes. It took 4.9 s of a 7.7 s load, all in cache misses. It is now 256 maps, each built within the cache.
- **The state was not the only large part of the heap.** After the workers had connected, the planner's sweep held one entry for each replica: 617 MB, which would have taken three hours to review. A long sweep now queues workers.
- **A reconnection cost a full assignment,** of 15,000 entries. That was 40% of the leader's time under its mutex while the workers returned. A worker that has missed nothing now resumes. Its checksum omits download orders, so the scheduler also compares the number of the last change.
