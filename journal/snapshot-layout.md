# Snapshot layout

## Problem

The B+ tree of [routing-snapshot.md](routing-snapshot.md) missed two targets: a lookup in 200 ns at 200,000 chunks, and a gateway's cold start in 10 s at 5 million.
Searching a node among every sixth key had brought cached keys to 95 ns. A uniform key still missed the cache for the leaf's keys, its pointer, the chunk and its replicas, one after another.

## Limit

A pointer chase over 20 MB took 166 to 254 ns for each load at load averages of 41 to 73, and 500 to 1,200 ns at 90 to 100, waits for a core included. Over 512 kB it took 5 to 13 ns. Other work
took most of the L3 cache: a load within 4 MB usually cost as much as one within 20 MB. So on the test machine one miss spends the whole 200 ns, and 19 MB of chunks cannot avoid that one.

## Lookup

The earlier benchmark did not read the chunk's replicas, had equal key ranges, and let the processor overlap lookups. The present one reads a replica, has random ranges, makes each key
depend on the last result in half of its cases, and reports the median batch. Two alternating runs at load average 41, dependent lookups, in ns:

| layout | 64 chunks | Zipf | uniform |
| --- | --- | --- | --- |
| pointers to chunks, replicas apart | 76, 72 | 897, 387 | 1,490, 699 |
| chunks and replicas by value in blocks of 7, all searched in parallel | 120, 72 | 562, 198 | 628, 400 |
| blocks of 32 with a bucket table in the tree, 3 chunks searched | 96, 66 | 446, 244 | 754, 317 |
| **the same, 2 chunks searched** | 64, 66 | 284, 187 | 363, 344 |

Blocks of 7 need a 1 MB tree and load 11 cache lines, which evict it. Blocks of 32 need 0.5 MB and load 3 or 4. The last two rows are within noise of each other.
Three later alternating runs at load average 40 gave 818 to 1,157 ns before and 373 to 434 ns after for uniform keys, and 447 to 694 and 222 to 309 ns for Zipf keys.
At load average 99, uniform keys took 756 to 2,291 ns, against 1,856 to 5,219. The target is still missed: the remainder is about two misses, probably the chunk and its block's entry in the tree.
The table is uniform over a block's keys, so very uneven ranges make the search linear within one block.

**Wrong guess.** I expected independent lookups to overlap their misses, and so to average below 200 ns. They are no faster than dependent ones.

Not tried: huge pages, which would shorten each miss but need a system call on the heap; and a lookup that returns a pointer without reading the chunk, which only moves the miss to the caller.

## Cold start

`BenchmarkColdBuild` at 5 million chunks, 20,000 workers and 10% corrected versions. The old fixture had three workers and versions in key order, which hid the cost: 3.9 s.

| | time | allocated | live for each chunk |
| --- | --- | --- | --- |
| before | 9.4 and 19.5 s | 1,297 MB | 151 B |
| blocks of 7, inserted a block at a time | 5.7 s | 1,372 MB | 133 B |
| **blocks of 32; version index and replica counts built once, at the last page** | 1.7 s | 726 MB | 128 B |

Pages are in key order, so each one touched, and copied, much of the version index. A process that decodes those pages from a file, with the gateway's GC settings and two threads,
took 12.3 to 15.9 s of CPU time and 932 to 969 MB before (five runs), and 3.1 to 4.2 s and 760 to 780 MB after (three runs).

## Costs

- A delta copies 3 kB for each block that it touches. An update of replicas no longer edits the version index or the coverage, so a delta of 10 chunks allocates 64 kB, against 58 kB.
- Applying a lost worker's 300 chunks took about the same time: 2.7 against 2.8 ms, with the state machine.
- `Version` searches two trees, because a chunk's address changes with its block.
- Inserting a single chunk copies a block, so the state now pages its chunks in key order.

## A more compact layout

`BenchmarkRandomLoad` bounds what smaller chunks could gain. Three runs at each load, in ns:

| load average | dependent lookup, 64 chunks | dependent lookup, uniform | one load, 96 bytes a chunk | one load, 24 bytes a chunk |
| --- | --- | --- | --- | --- |
| 190 | 85, 83, 89 | 386, 460, 392 | 139, 245, 215 | 18, 164, 44 |
| 90 | 98, 124, 66 | 401, 677, 449 | 189, 206, 224 | 147, 170, 150 |

`Lookup` returns a `*Chunk`, whose public fields alone take 72 bytes. An entry of 24 bytes needs another API, and a search plus its one load would still have exceeded 200 ns in four of these six runs.
A lookup is under 1% of a request's CPU time, so that layout was not built.

## On an idle machine

One random load within 19 MB takes 127 to 157 ns there, and a search of cached keys took 71 ns. So 200 ns allow one miss and a search of about 60 ns, with no miss in the index or the TLB.
Independent and dependent lookups in three runs, in ns; the rows of one series alternated:

| series | layout | 64 chunks | Zipf | uniform | one load |
| --- | --- | --- | --- | --- | --- |
| 1 | a directory that finds the leaf by interpolation, and each chunk's end rounded to a byte, so that a lookup reads one chunk | 53 to 79 | 120 to 182 | 218 to 251 | 139 to 153 |
| 1 | the same with a bitmap of ends, 32 bytes for each block (d523674) | 51 | 112 to 133 | 209 to 250 | 145 to 151 |
| 2 | before | 71 to 92 | 139 to 186 | 225 to 312 | 127 to 141 |
| 2 | directory and bytes | 52 to 54 | 147 to 178 | 252 to 285 | 134 to 143 |

The search is 18 ns shorter, but for uncached keys no layout differs by more than the noise, and uniform keys still miss the target. On a busy machine the directory alone gave the whole gain for cached keys.
The bitmap needs `unsafe`, and was not kept. Each delta rebuilds the directory, which adds 5 kB and about 5 µs. A dataset above 32,768 blocks has none, so the memory at 5 million chunks is unchanged.

The directory and the rounded ends were reverted, because they gain nothing for uncached keys. 864ce68 has them.
