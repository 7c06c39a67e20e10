# A worker reads cached bytes by an ordinary system call

## Problem

[Inline answers](frames.md) need a read that fails instead of waiting, or one slow disk read delays a whole connection. And no read may stop the process when the disk hangs.
Go's garbage collector waits for every thread that is not in an ordinary system call. But such a call wakes the runtime's monitor thread, which costs a lightly loaded worker 40% more CPU time.

## Options

| option | a hung disk | result |
| --- | --- | --- |
| raw `preadv2(RWF_NOWAIT)` | [stalls the process](bugs/blocked-read-stalls-worker.md): a miss starts read-ahead, which waits for the disk's queue | the lower bound below |
| `mincore`, and a copy from a mapping (2745286d) | stalls it if a page is evicted between the two | 265, 271 and 316 µs a query, against 309, 365 and 377 µs with an ordinary `pread` |
| `mincore`, and the raw call | the same race, less likely | not built |
| `mlock` around each copy | safe | Not built. It needs four calls for each read, and an ordinary one for each page that is not yet mapped. |
| a cache of blocks, or of locked pages | safe | Not built. A worker of fleet-1000 holds 12 MB, so nearly every read would hit there, and few at a volunteer's terabyte. |
| **ordinary `preadv2(RWF_NOWAIT)`** | blocks one goroutine | below |

The mapping was chosen first, with the argument that the program's own pages have the same risk. That is wrong for a data disk of its own. Every check that precedes a copy leaves a window, and Linux has no copy that is certain to fail instead of starting I/O. The ordinary call also removed the handling of `SIGBUS` and the accounting of page tables.

`TestBlockedCachedReadDoesNotStallTheProcess` blocks the call by seccomp, and collects garbage meanwhile.

## Costs

- With 40 workers under Zipf load, a query takes a worker 175 µs instead of 137 µs (medians of 15 alternating rounds, busy machine). In fleet-1000 the workers take 11.9 cores instead of 8.6 (one run each).
- If a call does block, the other requests of its connection wait, and the gateway hedges them. The disk monitor sees the call.
- A file system without `RWF_NOWAIT`, such as tmpfs, gets no inline answers.

I tried to make the monitor thread cheaper. Six groups of 15 workers ran at the same time, at 42 queries/s each. The cells are three samples of 6 s; the groups' shares of the load were not exactly equal.

| variant | ms of CPU time each second | context switches each second |
| --- | --- | --- |
| ordinary call | 9.3; 8.8; 10.0 | 214 to 221 |
| `GODEBUG=schedtrace`, which keeps the monitor from its long sleep | 7.7; 8.8; 9.8 | 166 to 186 |
| 10 ms of timer slack for the monitor | 8.2; 7.9; 7.5 | 133 to 156 |
| one processor | 9.1; 6.6; 7.8 | 162 to 197 |
| raw call | 7.2; 5.6; 7.4 | 87 to 99 |
| raw call, one processor | 6.5; 5.7; 7.3 | 78 to 87 |

None was kept. The first two rest on undocumented behaviour, and delay the takeover of a processor from a blocked call. One processor would make queries wait for the hashing of downloads. The whole cost is 0.3% of a core, which matters only where hundreds of workers share a machine.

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
