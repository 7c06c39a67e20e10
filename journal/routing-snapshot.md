# Routing snapshot structure

## Problem

A gateway pins a snapshot for up to 30 minutes while a delta arrives every second, so snapshots must share structure.
The targets were 200 ns for a key lookup at 200,000 chunks, and 1 GB of process memory at 5 million.

## Options

`go test -run '^$' -bench . -benchmem ./internal/snapshot`, on a shared 32-core AMD EPYC VM. Times vary with its load average, which was 7 to 250.

| | tidwall/btree `Map` (commit 7aa0316) | own B+ tree (chosen) |
| --- | --- | --- |
| heap for each chunk | 166 B | 132 B |
| heap at 5 million chunks | 831 MB | 660 MB |
| allocated by a delta of 10 chunks | 129 kB | 59 kB |
| cold build, 200,000 chunks | 0.09 s | 0.13 to 0.18 s (busier machine) |
| cold build, 5 million chunks | 2.2 s | 3.2 to 4.2 s (busier machine) |
| lookup of 64 keys that stay in cache, three alternating runs | 107, 128, 128 ns | 136, 123, 113 ns |
| lookup, Zipf keys | 862, 744, 791 ns | 916, 1152, 760 ns |
| lookup, uniform keys | 1594, 1238, 1590 ns | 1427, 1204, 1039 ns |

The library splits nodes in half, so the ascending inserts of a full snapshot leave them half empty. The own tree keeps them full.
A process that builds it from generated pages peaked at 47 MB for 200,000 chunks and 1.00 GB for 5 million (0.90 GB with `GOMEMLIMIT=900MiB`).
That run took 0.6 s and 14 s at a load average of 220, including the generation of the pages. An empty delta takes 44 ns and 16 bytes.

## A wrong guess

Contiguous keys were expected to bring lookups to 200 ns. They did not: the two trees are within noise of each other. A pointer chase on the test machine took 220 to 300 ns
for each load beyond the 1 MB L2 cache, and a lookup of a cold key needs at least two dependent loads, the leaf and the chunk. The target is met only for keys in cache.
A lookup is still about 1% of the CPU time of a proxied read, so the own tree stays for its memory alone. The small indexes keep the library.
[snapshot-layout.md](snapshot-layout.md) describes the layout that followed.

## Coverage

Each dataset also keeps its maximal runs of adjacent chunks. The gap check of a query and the list of datasets then cost a tree search instead of a scan of the range.
