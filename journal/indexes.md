# Indexes, and scans on workers

## The problem

"All logs of this contract" is the usual query of a history network. With pyarrow's default layout, its 3.6 kB answer read 109 MB of one
chunk in 101 reads, and took 6.4 s from 80 ms away. No layout helps more than one field. Workers could scan, but then a volunteer
decides what a client sees.

| option | bytes for a rare contract | why not |
| --- | --- | --- |
| the worker sends the proven pages that it read | 2.9 MB in the best layout | saves round trips, not bytes |
| rows, and a second operator's digest | 0.9 kB | twice the CPU time, and two colluding operators forge an answer |
| **rows, and a proven entry of an index that the publisher stores in the chunk** | 7 kB | chosen: it trusts only the publisher, as reads do |

The first two figures come from a prototype.

## The format

An index is the ZIP member `TABLE.index`, so it is placed, proven and patched like any other byte. `internal/chunk/index` describes the layout.

- **Entries have one size.** The worker names a position, and the entries on either side prove that nothing is missing. Entries of
  variable size save about 2 of 44 bytes, but need a proven bucket directory: one more range of 1.7 kB, whose offsets change at every edit.
- **A value's hash has 48 bits, and need not resist collisions.** An entry covers all rows of a hash, and the gateway applies the conditions anyway.
  A collision only adds rows, which anyone can also do by writing to the chain.
- **The digest has 28 bytes** of SHA-256, so 112 bits against collisions. With 32, three indexes would take 25.4% (calculated) instead of 23.3%.
  It covers each row's key, ordinal and SHA-256, so a row is hashed once for all indexes.
- **A row's encoding is its JSON,** as a scan writes it. One filter then serves both formats at the gateway, and the bytes equal those of the pages
  by construction. The price: that JSON is frozen, and [Arrow output](arrow.md) has to parse it.
- **An entry ends after 64 KiB of rows.** A query of a few blocks of a popular contract then gets about 100 other rows at each end.
- **Hints list keys, not row numbers,** which every inserted row would shift. Only the worker reads them, so they have no proof.
- **The header summarizes JSON Lines:** each field's types, and where it occurs. A filter on JSON Lines can fail at a row that it does not select.
  The index is used only where the header shows that the pages would not fail, so every error comes from the pages, with the same text.

## The protocol

Both sides run the same code: open the ZIP directory, read the header, resolve the filter, list the entries. The worker records what that reads, and
sends those leaves with their proofs. So the gateway needs no earlier read, and "this chunk has no index" or "the pages are cheaper" is proven too.

**No honest worker is accused, and the gateway computes no entry.** The plan was to recompute a mismatched entry from pages, and to accuse the worker
if the gateway's digest matched. That still accuses an honest worker if a hint is wrong, or if only its decoder differs. Instead the worker checks its
rows against the digest before it sends them, and declines otherwise. Wrong rows are then a comparison of bytes that no honest worker fails.
If all holders decline, the gateway reads pages and warns. An answer that merely lacks a proof moves to the next holder without an accusation,
because another release may read other bytes. Test reads, half of which are scans, find a worker that never proves anything.

**The gateway reserves an answer's memory before it asks.** Answers for many chunks share one response, so waiting for memory in the middle of it
could block the chunk that the client needs next. A longer answer is replaced by pieces of keys with their sizes. Those need no proof, because any tiling is right.
Pieces also spread a popular contract over the holders, and bound what a failure repeats. The gateway checks a piece's fields against
the chunk's whole requested range: when it took the piece's keys, false pieces could hide or cause `unknown_field`.

## What each step gained

One chunk of 10,000 blocks (411 MB; 3.9 M logs), pyarrow's defaults with zstd. Workers were 80 ms away at 100 Mbit/s, the gateway had four processors,
and disks were warm. The machine's load was 65 to 380 on 32 cores, so times are upper bounds, and most are single runs.

| step | before | after |
| --- | --- | --- |
| reserving memory after pruning: round trips for 16 row groups with 8 MiB of read-ahead (a test in virtual time) | 21 | under 8 |
| reading a ZIP tail once: round trips for the directory of three tables | 6 to 8 | 2, or 1 for a small chunk |
| index, rare contract (6 rows) | 109 MB, 6.4 s | 7 to 9 kB with the rows, 0.11 to 0.13 s |
| index, rank 100 (3,377 rows) | 105 MB, 5.1 s | 0.45 MB, 0.79 s |
| index, the most popular contract (453,000 rows) | 213 MB, 18.7 s | 39 MB, 4.6 s |
| decoding a dictionary only when a page uses it: worker CPU for 6 and 9 rows | 35 and 59 ms | 27 and 45 ms |
| one request for a worker's chunks: requests for 20,000 chunks on 60 workers | 20,000 | 2,230 |

Over those 20,000 small chunks, a hash, a rare contract or a wallet took 2.5 to 4.2 s in twelve queries, 2 to 4 kB and 0.1 ms of gateway CPU for each chunk.
Three indexes add 23.3%, and take 20 CPU seconds and 2 GB to build: 4.8 s on eight processors at a load of 54, and 6.2 and 8.5 s more for `chunk put` at loads of 115 and 103.
With the layout for patches, the patch for the last 10 blocks grows from 112 to 302 kB.

## The workers' CPU time

64 clients with 2,000 different contracts got 165 queries/s from three holders with eight cores together. The gateway needs 0.8 ms for each.
A default page has 20,000 rows or 1 MB, and a rare contract's 7.5 rows are in as many pages of each column.

| step, without sockets | CPU time for a query |
| --- | --- |
| before | 50 ms |
| zstd blocks and values are decoded only up to the last selected row; the indexed column is decompressed once; runs of keys are compared in blocks | 24 ms |
| a worker caches footers and the locations of pages | 22 ms |
| it also caches the rows of each key | 17 ms |

Three holders then served 600 to 670 queries/s with 11 to 12 cores, at 18 ms each and a load of 140 to 170. At a load of 230 to 330 they got 2.6 to 8 cores, took 23 to 27 ms, and served 110 to 310.
70% of the rest is zstd, about half a page of five columns for each row. Only smaller pages reduce that.
A worker estimates the blocks from the row's position, and decodes the whole page if that falls short. Snappy pages are always decoded whole.

Rejected by calculation: storing rare values' rows in the index, or their ordinals in the hints, exceeds 25% of storage. A cache of decoded pages needs 1 GB for one chunk.

## The builder

Hashing values from their columns instead of the rows' JSON, a radix sort, and gathering rows in blocks took three indexes from 19.9 to 13.1 CPU seconds in consecutive runs,
with the same bytes. A quarter of the rest is SHA-256. `chunk put` on eight processors takes 2.3, 3.3 and 5.0 s more with them at loads of 70 to 110, and 6.6 s more at 280.

## Reading ahead in order

The most popular contract took 4.1 to 8.6 s, although its 39 MB need 1.1 s on three links. A trace showed one request at a time, for seconds. The goroutines of 64 pieces
had reserved the memory for reading ahead in any order, so late pieces held it, and early ones ran only once they were current. Reserving in key order gave 2.1 s.
The first guess, that all pieces went to one holder, was wrong.

20,000 small chunks on 200 workers, 80 ms away, took 3.4 to 15.9 s with 1,024 chunks in flight (median 5.5 s, 18 queries). With 4,096 and ordered reservations they took 2.9 to 9.5 s
(median 3.9 s; 3 of 14 above 5 s). The versions alternated, at a load of 140 to 250. The gateway's 0.22 ms of CPU for each chunk is now the limit.

## Against DuckDB

One chunk on three workers, 80 ms away at 100 Mbit/s, and no cache. DuckDB, with eight threads, read the tables' URLs at the same gateway through fsspec, because its `httpfs` was not available.

| query | rows | chunksched, two runs | DuckDB, two runs |
| --- | --- | --- | --- |
| rare contract | 5 | 0.12 to 0.13 s | 7.3 to 8.2 s |
| wallet | 3 | 0.10 s | 6.3 to 8.1 s |
| transaction | 1 | 0.12 s | 11.9 to 13.5 s |
| contract of rank 100 | 3,377 | 0.9 s | 12.7 to 15.8 s |
| most popular contract | 453,185 | 2.3 to 3.0 s | 9.7 to 11.9 s |
| unindexed field | 5 | 6.7 to 7.6 s | 10.2 to 12.2 s |

The load was 80 to 300. The unindexed filter took 10 to 11 s when the links had just been limited, because the gateway still preferred the holder that had been fastest.
DuckDB makes 6 to 30 large reads, and so often loads one holder. Spread evenly over all three, its 113 to 217 MB would take 3 to 6 s (calculated).

## What remains

- Every chunk is asked. A locator over many chunks would make a hash's history two round trips.
- A request repeats its filter, so 100,000 values over many chunks are slow. Values whose entries span a whole chunk, with over about 15 MB of rows, read pages.
- A worker can claim that an answer is too long, which costs round trips and at worst the pages. It can also decline only values that exist, which test scans do not notice.
- An import that states a known `schema_hash` skips the leader's read. Only its holders, and each gateway, then refuse an index of other bytes.
- The simulator models a filter as a read.

## Files that are not sorted by key

Archives sort logs by topic and address. Reading such a table whole failed once 256 MiB of rows awaited their turn. A scan now halves the waiting keys,
and reads the chunk again for each window. Spilling to disk would read it once, but a gateway needs no disk. Compressing the waiting rows only moves the limit.
The cost is quadratic: a chunk with 4 GB of rows is read about 20 times (calculated), and `--max-scan-time` bounds that.

## A table's own key field

Exports name the key `number` in their blocks, and `block_number` elsewhere. The key field travels as one text in download orders, validations, snapshots and
the history of deleted datasets, so the exceptions are part of that text, and only a named table splits it. A separate field would have had to follow it through all of those.
An older dataset of tables whose key is literally named like `a,b=c` would change its meaning.
