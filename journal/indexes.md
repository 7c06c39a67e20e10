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
  by construction. The price: that JSON is frozen, and Arrow output will have to parse it.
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

## Where the time goes

| a rare contract in one chunk | time | limit |
| --- | --- | --- |
| round trip | 80 ms | 80 ms |
| worker: index and proofs | 0.1 ms | |
| worker: rows, on up to four threads | 30 to 55 ms; 50 ms of CPU, and 63 before the dictionaries were deferred | about 5 ms of CPU for each row: one page of each column |
| gateway | 0.9 ms of CPU | |

64 clients with 2,000 different contracts got 125 queries/s, and 165 with deferred dictionaries. By its CPU time, the gateway could serve about 4,000. The three holders got eight cores together. A profile of their code has 60% in zstd,
because a default page has 20,000 rows. 400 queries/s need about 20 cores of holders (calculated), or small pages: with the layout for patches a query takes 20 to 27 ms.
The first guess, that walking page headers would dominate, was wrong: it takes 6%.

## What remains

- Decompress a page only up to its last selected row (estimated at a third of the worker's time), and cache footers and dictionaries on workers.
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
