# Building an edit while its patch arrives

## Problem

A worker fetched the whole patch and then built the copy, so an edit took the sum of both. They are equal for a patch of about 6% at 50 GB/h and 250 MB/s.

## Design

The core tells the driver how much of the patch's end is missing, at each finished range. The build reads up to there, and blocks.

| question | options | choice |
| --- | --- | --- |
| when it starts | at the first byte; at the first finished range; when the last range is requested | The second. Sixteen ranges in slow start give the decompressor no whole block any earlier, and the third gains only the last cycle. |
| a range fails | cancel the build and repeat it later; let it wait | It waits. A cancellation would need a state for a patch without its output. |
| other builds | queue behind it; run beside it | Beside it, or a silent origin would stop every edit of that worker. It starts only on an idle disk, so at most one more build runs. |
| its timeout | from its start; from the patch's last byte | The latter. A patch can wait minutes behind the repair of a last copy, and a timeout costs a whole download. |

The planner infers a disk's speed from builds. So a worker reports no written bytes until the patch is complete, and does not measure a build that waited for over an eighth of its time.

## Result

`BenchmarkLargeEdit`: 30 MB of 500 changed, at 50 GB/h, whose transfer alone takes 2.16 s. Three alternating runs on a busy machine took 3.01, 2.82 and 2.80 s before, and 2.34, 2.32 and 2.31 s now. [download-pacing.md](download-pacing.md) has its share in a small edit.

The simulator assumes that a patch's bytes are spread evenly over the output. If they all describe its start, nothing is gained.
