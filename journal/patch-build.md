# Building a version from a patch

## Problem

An edit of 500 MB must be served everywhere in 5 s. Once the transfer is gone, the worker's build is most of that.

CPU time for 500 MB of JSON Lines, from profiles: rows 0.8 s, buffered write 0.6 s, SHA-256 0.35 s, reading the base 0.2 s, tree and
block checksums 0.25 s. SHA-256 cannot be split, so the roofline is 0.35 s with enough cores, about 0.5 s with four, and 3.3 s on a disk of 150 MB/s.

## Steps

`BenchmarkEdit`, assignment to report, four cores of a machine whose load varied between 30 and 130. Compare only within a row.

| Change | Before | After |
| --- | --- | --- |
| hashes and rows in parallel, background fsync | | 1.66 s |
| rows parsed on four cores | 1.66 s | 1.34 and 2.29 s: not resolved, because the write was the slowest stage |
| one goroutine for each stage, in place of a fork and join for each block | 1.64, 1.21 s | 1.24, 1.04 s |
| `O_DIRECT` writes | 1.96 s | 0.86 s |

A last run gave 1.04 s on four cores and 1.32 s with `GOMAXPROCS=1`. A build allocates under 40 MB in all, and the p99 of queries beside it was 3 to 9 ms.
An undo by hard link takes 10 to 30 ms: it checks the new range against the stored index or the Parquet footer, and reads nothing else.

On 43 machines in three sites, an edit took 4.29 s (worst 5.17 s) after the first step, and 3.9 s (4.84 s) before the last. With disks capped at 150 MB/s,
after the first step, it took 4.75 s (5.06 s), and the query p99 rose to 44 ms.

## Wrong guesses

- I took row validation for the bottleneck. It was the page cache: on those virtual machines `dd` of 500 MB took 1.8 s buffered, without an fsync, and 0.24 s direct.
- The worker lowered `GOMAXPROCS` to one while idle, and restored it only after 0.5 s or more of load. The benchmark could not show that. It is removed.

## Choices

- A direct write leaves the copy out of the cache, which a hot chunk on a hard disk cannot afford. A copy whose bases had 32 reads during the build is read back afterwards.
- The patch is fetched into a file, so it shares the ranges, budget and retries of a download. The build [overlaps that](early-builds.md).
- One build runs at a time, for at most the time of a whole download or 30 s: a valid patch of one-byte copies could otherwise run for hours.
- The order carries its URLs, which saves a round trip to a scheduler. Connections to the origin are not kept warm; a cold one costs two round trips.

A link now reads its base; see [link-verification.md](link-verification.md).
