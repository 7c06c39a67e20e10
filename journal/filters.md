# Filters in the gateway

## Problem

An indexer wants three fields of one contract's logs: 1.25 MB of a 910 MB history. DuckDB over chunk URLs moved 223 MB in 7,306 requests, and took 51 s at a distance of 50 ms through fsspec. An engine on the workers was fast, but every volunteer must run it, and its answer is only as good as the agreement of two operators.

## Design

The gateway filters bytes that it has verified, so the proofs cover the answer. The price is the traffic from workers: 228 MB for that query.

- **One job for each row group or 2 MiB of JSON Lines**, up to 64 at once, consumed in order. Footers of 32 chunks are read ahead.
- **A row group** is pruned by statistics, then by Bloom filters and page indexes. The conditions' columns give the selection, then the keys are read, and only pages with a selected row are decompressed.
- **Key order.** The validator never required sorted Parquet, and the layout that is best for filters is not. Each batch carries a watermark: the lowest key that any later batch can have, from the statistics. A heap of batches emits rows up to it. A sorted file needs no memory, and another one at most 256 MiB.
- **Memory.** A job that runs ahead takes memory from its own budget, or waits until it is current. So read-ahead cannot block the job that the client waits for.
- **Processors.** Jobs share three quarters of them, in slices of 1 ms. Scans that have used under 50 ms get [three slices in four](bugs/starved-scans.md). Strict least-attained-service was rejected on paper: under lasting load, old scans would hold memory and never finish.

## Why not parquet-go's reader

Its metadata types, Thrift decoder, delta and byte-stream decoders and Bloom filter are used. Its file reader is not: it allocates whatever a page demands, reads through a small buffer with one request after another, and has no point at which a job can give up its processor. The hybrid RLE decoder is our own, because the library's has no bound on its output. This was decided from its source; no version on the library's reader was built or measured.

## Decisions about meaning

| question | choice | rejected |
| --- | --- | --- |
| a field that a JSON row lacks | null, but `unknown_field` if no row of the range has it | an error for each such row makes sparse JSON unusable; plain null turns a typo into an empty answer |
| when that error comes | before any row: output is discarded until every field has occurred, and a second pass follows | streaming gigabytes of nulls, and aborting at the end |
| an error after the first rows | the abort stays, and 0x1E and the problem document follow the cut row | a bare abort has no reason; reading every footer first delays a long history |
| a value that its column cannot hold | `wrong_type` | no match, as in SQL, hides a wrong unit or scale |
| pruning of floats, UUIDs and decimals in byte arrays | none | writers have disagreed about their order, NaN and zeros |

A sparse field can thus be `unknown_field` in a narrow range. That is an error, not a wrong answer.

## Finds

- DuckDB writes unsigned 32-bit integers with 64-bit deltas. The library's 32-bit decoder refused the first value, and would have got bit widths above 32. All deltas are now decoded in 64 bits. The differential test found it in its first run.
- A key outside its chunk's range was skipped, which only an unchecked or damaged file can have. It is now an error.
- Footers that were read ahead shared a limit with row groups. 32 footers of 400 KB would have taken 100 of its 128 MiB, which four chunks never show. They have separate limits. This was found by reading, and is not measured.
- An idle gateway runs on one processor for up to 500 ms, longer than the whole query. A large scan now restores the others at once. The first query after 5 idle seconds took 0.36 to 0.38 s, like the following ones.
- DuckDB 1.5 can itself differ from a file's contents when it pushes a filter down: BLOBs with Bloom filters, -0.0, and polars' statistics. So the test loads each file into a table before it asks.

## Measurements

An idle VM with 32 AMD EPYC cores: the gateway, the cluster and the clients on 8 each. Three rounds alternated polars and the gateway. A TCP proxy added 25 ms each way and 50 ms to each connection, without a limit on bandwidth. polars and DuckDB returned the gateway's rows.

| | result |
| --- | --- |
| the query at 50 ms, 9 runs | 0.33 to 0.38 s; 1.5 to 1.9 CPU seconds |
| the same over loopback | 0.21 to 0.27 s |
| polars, 9 runs | 1.03 to 2.67 s: 2.7 times as long or more |
| DuckDB with `httpfs`, 3 runs at a load average of 80 to 100 | 22.6 to 22.9 s; the gateway then took 0.73 to 1.21 s without compression, so 19 to 31 times as fast |
| one block of Parquet | 9 to 16 ms |
| all logs of a chunk, 1.15 GB of JSON | 1.9 to 2.5 s; 4.8 to 6.1 CPU seconds |
| 460 MB of JSON Lines, one contract | 0.17 to 0.27 s; 1.2 to 1.8 CPU seconds |
| peak memory with 32 such Parquet queries of one client | 269 MB |

| p50 and p99 in ms, worst of three | alone | beside 32 scans |
| --- | --- | --- |
| plain read of one key | 1.6, 2.1 | 2.2, 8.8 |
| the same with `fields` | 1.8, 3.0 | 5.0, 16.5 |
| one block of Parquet | 14.3, 17.1 | 19.4, 33.8 |

zstd takes 40% of the query's CPU time, and the verified reads 28%. So the rest could gain at most a third, and a better layout gains far more: 19 to 60 times in bytes (docs/filters.md).

| change, on a busy machine | gain by itself |
| --- | --- |
| JSON members by the row scanner instead of gjson | 1.0 to 1.1 down to 0.5 to 0.7 CPU seconds for 231 MB |
| strings tested for escapes eight bytes at a time | 6.7 to 7.5 down to 6.3 to 6.7 CPU seconds for 1.15 GB; near the noise |
| the schema decoded without a second pass over the row groups | 9.9 to 11.5 down to 8.3 to 9.9 ms for one block; the builds also differ in the two changes above |

## Not done

Footers are not cached, so a small query of a file with 200 row groups decodes 2,000 column chunks. A row group is scanned by one job, so a file of two huge ones uses two processors. Workers at a distance from the gateway were not measured.
