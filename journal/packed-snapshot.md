# The routing snapshot in packed tables

**Problem.** At 5 million chunks, the snapshot took 217 bytes a chunk in every gateway and scheduler. Each chunk held two pointers, so the collector scanned all of it, and the heap doubled between collections: 1.5 GB in a gateway. A poll of the change feed scanned its dataset three times.

## Layout

| option | bytes a chunk | outcome |
| --- | --- | --- |
| `Chunk` values in blocks, and a tree entry for each version | 217, measured | the start |
| fixed rows without pointers | about 135, computed | 675 MB, above the target of 600 MB before any headroom |
| **columns of differences from each block's minimum, in whole bytes** | 100, measured by `BenchmarkColdBuild` | chosen. The two digests are 64 of them |
| digests in a mapped file | about 36, computed | not built: a gateway need not have a disk, and a failing one would stop its reads |

Replicas are a separate array of varints, because most deltas change nothing else. The version index uses the same columns.

Three alternating runs at 200,000 chunks, on a busy machine:

| | before | after |
| --- | --- | --- |
| lookup of a cached key | 64, 87, 104 ns | 272, 284, 351 ns |
| lookup of a uniform key | 608, 672, 699 ns | 929, 1,005, 1,301 ns |
| delta of 10 replica lists | 45, 52, 56 µs; 95 kB | 18, 20, 22 µs; 28 kB |

The lookup is the cost. The public `Chunk` keeps its fields, so each lookup decodes and allocates 192 bytes.

Building the index at the last page needs all locations in the order of their IDs. One array of them would add 120 MB to the peak, so runs of 65,536 are sorted, packed and merged.

A smaller snapshot alone would still double under Go's default. A gateway now lets its heap grow only by the bytes that the collector scans, and at least 32 MiB.

## The scheduler's copy

It stayed at first, because a full transfer reads one immutable snapshot while the state changes in place. `routing-view.md` removes it.

## Change feed

An index of all chunks by `VisibleFrom` would cost as much as the version index. Instead, blocks are indexed by their highest `VisibleFrom`, at half a byte a chunk, and a poll reads at most one block for each changed chunk. The cursor's fingerprint became a sum, so its earlier value follows from the same changes. A cursor of 43b8777 therefore gets `history_expired` once.

After a recovery, each gateway compared all versions of two snapshots to find holders that the new one lacked. It now keeps both and compares one version when a read needs it. That trades a pause for a second snapshot during one retention.
