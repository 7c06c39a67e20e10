# Changes on three sites, before and after

v0.5.0 (34961988) against 0fedd53f, alternately, three runs each, on an otherwise idle machine of 32 cores. Real processes with default flags run on three sites, 90 to 220 ms apart. The origin and the archive are a mock of S3 that attests a CRC, and the publisher has 1 Gbit/s. The runs of 500 MB shorten `grace_window` and `max_query_duration` to bound the disk use.

Cells are seconds in each run. An append has 50 kB, on 30 workers, and each run has twelve. The others are one change of 500 MB in each run, on 120 workers, so none is a p99.

| | v0.5.0 | 0fedd53f | target | limit |
| --- | --- | --- | --- | --- |
| append from the start of `chunk put`, median | 2.72, 3.02, 2.85 | 0.96, 0.96, 0.96 | 1.0 | 0.6 |
| the same, worst | 3.07, 3.41, 3.11 | 0.97, 1.00, 1.05 | 1.3 | |
| rewrite: `chunk put` | 10.6, 10.6, 10.6 | 5.0, 5.0, 5.0 | | 4.1 |
| rewrite: from its return until served | 10.6, 10.9, 10.9 | 2.9, 2.9, 3.1 | 3 | 2.0 |
| edit: `chunk put` | 5.4, 5.4, 5.3 | 5.0, 5.0, 5.0 | | 4.1 |
| edit: from its return until served | 5.6, 5.9, 5.8 | 2.4, 2.4, 2.4 | 3 | 2.0 |
| first chunk, on cold connections: from the return until served | 5.9, 6.1, 6.0 | 3.7, 3.5, 3.3 | | |

`chunk put` returns with the acknowledgement, about 0.3 s after the submission. Counted from the submission, the rewrite therefore misses its 3 s. From the start of `chunk put` it takes 7.9 to 8.1 s against a target of 8, and the edit 7.4 s against 7.5.

[small-changes](small-changes.md) and [holder-checks](holder-checks.md) have the phases and each step's gain, measured on a busy machine.
