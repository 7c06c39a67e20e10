# Catalog and placement

The replicated state was one package of 9,179 lines. It resolved requests inside `Apply`, so every rule on formats, reruns or order was part of the log's meaning, and had a gate for each command version. The archive needs the part that no inventory can rebuild, and nothing else.

`placement` now holds a `catalog`, changes it only by effects, and follows it through an observer. Its versions and changes embed the catalog's. `TestArbitraryCommands` checks that the records alone reproduce the catalog.

## Cost of the split

`BenchmarkTenfold`, reduced to 1,000,000 chunks on 4,000 workers, alternately three times on a busy machine:

| | before | split |
| --- | --- | --- |
| live heap | 797 MB | 1,033 MB |
| CPU time of a checkpoint | 2.74 to 2.77 s | 3.06 to 3.88 s |
| its size | 115 MB | 118 MB |
| CPU time to become leader | 0.08 to 0.10 s | 0.09 to 0.11 s |

Each version now has two structs, two indexes by ID and two checkpoint records. The chunks of the second column also have roots. The index of equal contents was a map with keys of 40 bytes; as a B-tree of a prefix and a pointer, the heap is 941 MB (one run). The remaining 144 bytes a chunk are a regression that flat tables have to remove.

## Handles

Callers held pointers to the state's structs, so flat tables would have changed all of them. Versions, changes, datasets, workers and replicas are now comparable handles of one word, with accessors. Each still wraps a pointer. Bare IDs would have cost a hash lookup for each access, before any table gains from it.

A program on `go/types` made the edit. Reports of `sim` were identical, apart from wall times, for `chaos.yaml` and for 20 minutes of `fathom.yaml` without its events. The latter took 35.1 to 35.7 s of CPU time before and 32.8 to 36.4 s afterwards, alternately three times.

## Who publishes a decided change

| option | |
| --- | --- |
| `Apply` publishes when a command reports the decision as archived | Not built. That command takes a number, which fences the cycle in flight, so a burst of corrections would keep rejecting the planner's work. It also lacks the leader's knowledge of which holders have reported in its term. |
| The next cycle carries the archived sequence, and publishes | In the code. |

The simulator's trace of an edit on three sites shows one more commit, of 0.2 s, beside the write. In `sim scenarios/fathom-edits.yaml` (seed 23, one run each, with a write of 100 ms), the p50 of a correction rose from 2.60 s in 43b8777 to 2.98 s, and the p99 from 3.73 s to 4.20 s. The repair p99 (208 s) and the bytes moved (35 TB) stayed the same.

The floor is checked at the decision and again at the publication, so P3 holds if a holder dies during the write.

## Wrong guesses

- **A decided change must keep its copies.** I first forbade its suspension. In 2 of 600 random clusters, one lost a replica in a full fleet, and its other copies then kept visible chunks below their floor forever. It is now suspended like any change, and only cannot fail.
- **Only changes and datasets must wait for the archive.** 3 of 3,000 random clusters violated P1. In the two that I traced, gateways had a raised `max_query_duration` or `grace_window`, a recovery lost that record, and copies were dropped after the shorter retention. The snapshot now gets a higher value only once it is archived.

## Charges

A worker is charged once for each distinct file. A map by hash on each worker would cost an entry for each replica, although nearly all files have one version. So only contents that have two versions get reference counts.

A charge depends on the worker's block size, but a reservation has no worker yet. The planner uses the most common block size for those, because the largest would let one worker inflate every footprint.
