# One layer of verified blocks

## Problem

Gateways neither cached nor merged reads. Two hundred readers of one table made 237 reads of it, and a crowd at 1.2 times the uplinks of a chunk's holders got 0 to 2% of its answers. A point query of a Parquet chunk fetched its footer each time: 1.67 MB for an answer of 90 bytes.

## Design

`internal/routing/blockcache` lies between `Query.OpenBytes` or `OpenRows` and the replica stream. Its key is the root that proved a block, with the object's SHA-256, so a part's blocks are not its chunk's, and a revert finds the blocks of the first version. It has no notion of freshness: a query pins its snapshot and checks the lease before it names a root, and every read checks the query's deadline.

| question | chosen | not built, and why |
| --- | --- | --- |
| what is a block | any verified range, of up to 120 KiB | aligned groups of 16 KiB: a miss of 4 KiB would take four to eight times the uplink |
| rows | the same structure over keys. A position is a key and an offset in that key's rows, and a bisection of the block finds it | file bytes and a table from keys to offsets: the verifier would have to return raw spans. The cost is that bytes and rows of one chunk share no memory |
| who reads the worker | a goroutine for each fetch, one block ahead of its fastest reader | the first reader: its cancellation or its slow socket would hold the others |
| a range with cached islands | one request from the first gap to the last | one for each gap: more round trips than before |
| eviction | S3-FIFO without a ghost queue. Readers of the same fetch count no hits | a library's cache: none finds ranges or pins entries |
| memory in use | pinned blocks and fetch buffers take at most half. Beyond that, a read goes to the worker directly | waiting: slow clients would stop all misses |
| another reader's fetch fails | the waiting readers share one more fetch, and accept its failure | accepting the first: a late reader would lose its retry period. One fetch each: the last would wait for all |

A miss that continues a recent one, within 8 KiB or its own size, doubles the fetch up to 256 KiB. In a test, 1,000 reads of 2 kB at a stride of 3 kB take at most 20 requests, and at a stride of 20 kB they fetch no extra byte.

## Measurements

One shared machine of 32 cores, at a load of 100 to 300. Single runs, except the CPU times, which alternate three or four times.

| | before | after |
| --- | --- | --- |
| flash crowd at 2.1 times the uplinks, 4 and 32 gateways, with all changes of the read path | 0% | 100% and 100% |
| 800 queries/s of one new part: failures | for 100 s | none; 244 reads reach workers |
| point query with a footer of 1.6 MB: bytes from workers; CPU time | 1.67 MB | 0; 0.4 ms |
| 10,000 clients that read nothing, `--memory-limit 1GiB`: peak resident memory | | 225 to 368 MiB |

| the gateway's CPU time for one answer | no cache | cache |
| --- | --- | --- |
| 32 KiB, a hit | 90 to 96 µs | 32 µs; nginx's proxy cache takes 20 to 22 |
| 32 KiB, 70% misses | 90 to 96 µs | 96 to 116 µs |
| 32 MiB, 79 to 98% misses, each block copied | 35 to 37 ms | 40 to 51 ms |
| the same, with the fetch's buffer as the block, and reuse after eviction | 33 to 39 ms | 37 to 41 ms |

## What failed

- Moving the ZIP directories into this cache made `--cache-size 0` read a directory for every range. Four tests noticed. They have 32 MiB of their own.
- A query of a chunk in parts counted as a read of the chunk even if it hit, so a fully cached chunk got eight replicas.

## The CPU time of hits and misses

Answers of 32 KiB to 16 connections on loopback, without TLS. Three or four alternating runs each, at a load of 60 to 80. nginx has one worker, `sendfile` and `open_file_cache`.

| | before | after | reference |
| --- | --- | --- | --- |
| a hit | 33 to 35 µs | 27 to 29 µs | nginx: 20 µs |
| 93% misses | 97 to 102 µs | 89 to 92 µs | `--cache-size 0`: 77 to 87 µs |

- A plain `from=A&to=B` that one block holds takes a short path: no map of parameters, one lookup of the chunk, and no reader. The header and the block then go out in one `sendmsg`. That call alone gained nothing measurable. It keeps admission, the lease check and the metrics, and a test compares its answers with the general path's.
- A miss reuses the memory of evicted blocks, wakes its reader once, and grows its goroutine's stack in one step. In the profile, those were about 7%, 1% and 3%; they were timed only together. A pool of idle goroutines was the first idea for the stack, but they outlive a `synctest` bubble.

## Long rows

A row above about a seventh of the cache ended the sharing of its fetch: 30 readers took 31 s with a cache of 8 MiB. Splitting it into blocks does not help, because the verifier holds the whole row anyway. The cache now grows while such a fetch has readers, to half of the gateway's share for long rows, which the readers would otherwise fill with their own copies. In a test, 30 readers of a row of 16 MiB make one request. A fixed allowance inside the cache came first, and broke the bound that `TestConcurrentReadsAreExactAtAnyCapacity` checks.

## What remains

- **Hits reach 0.73 of nginx's rate.** System calls and the scheduler take 58%, about 16 µs, of which `sendmsg` copies the block while `sendfile` does not. No other function has over 5%. Equality needs blocks in a memory file, and a route that bypasses `ServeMux`, admission and the histogram.
- A miss costs 12% more than a read without the cache: one goroutine, one copy and the index. That was not timed against v0.5.0.
- With `--memory-limit 1GiB`, the cache has 64 MiB and cannot grow, so a row above about 9 MiB is not shared.
- Slow clients that pin half of the cache turn merging off for everyone, though not hits.
- `--memory-limit` scales fixed shares, and assumes 256 MiB for the program, the snapshot and the connections to workers. A larger snapshot takes the collector's headroom.
