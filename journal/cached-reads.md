# A worker reads cached pages through a mapping

## Problem

An ordinary `pread` wakes the runtime's monitor thread, which cost a lightly loaded worker 40% more CPU time. The raw `preadv2(RWF_NOWAIT)` that avoided it could [stall the process](bug-blocked-read-stalls-worker.md). [Inline answers](frames.md) also need a read that fails instead of waiting, or one slow disk read delays a whole connection.

## Options

| option | result |
| --- | --- |
| raw `RWF_NOWAIT` on known file systems | Not built. Whether it starts read-ahead, and so waits for a hung disk's queue, depends on the kernel. |
| a block cache in the process | Not built. It gains only on hits, and repeats the page cache in volunteers' memory. |
| ordinary `pread`, inline | 309, 365 and 377 µs of worker CPU time for each query |
| **`mincore`, and a copy from a mapping** | 265, 271 and 316 µs |

The runs alternated, with 40 workers at 25 queries/s each, on two cores of a busy machine. About 130 µs of each figure is background work.

`mincore` does not enter the file system, and with `MADV_RANDOM` a fault on a resident page starts no I/O. A miss takes an ordinary read on its own goroutine. So do files of another user, for which `mincore` reports every page as resident. Block checksums are verified after the copy, and a `SIGBUS` after a truncation is a miss.

## Costs

- If a page is evicted in the microseconds between the check and the copy, and the disk hangs at that moment, the process stalls at its next garbage collection. It then looks like a paused worker. The program's own pages have the same risk.
- Mapped pages count in the resident set size, although the kernel can reclaim them.
- Page tables take 4 KiB for each 2 MiB that was read. They count toward the 64 MiB of idle copies. A first version charged each read, so that 50 warm copies of 500 MB would have evicted all others; a review found that.

## The larger cost was in the background

In fleet-1000, workers took 10.2 cores at 40,000 queries/s and 12.8 at 60,000. That is 130 µs for each query, and five cores at no load. I had expected reads to dominate.

Every worker replaced `worker.json`, with two flushes, for each archived sequence, and all did so at the same heartbeat. It now overwrites the first sector in place, with `O_DSYNC`, which is as durable. A rate limit would have weakened the detection of a rolled-back archive.

| build | idle worker, ms of CPU time each second | context switches each second |
| --- | --- | --- |
| replacement | 4.5; 4.9 | 128; 133 |
| in place, unless the length changes | 3.3; 3.9 | 98; 103 |
| and raw calls on the control connection | 4.2 | 99 |
| and padded to a sector (replacement: 5.8 ms in the same series) | 3.4; 3.6 | 82; 84 |

The decimal checksum changed the length in about a third of the writes, hence the padding. The gain of the raw calls is below the noise.
