# The patch encoder, and `chunk put`

A worker needs 36 s to download 500 MB. The publisher must make a patch within the time that hashing and uploading take
anyway, and must not slow down a rewrite. Its roofline for 500 MB is 0.35 s of SHA-256, which the object's key depends on,
and then 1.33 s of upload at 3 Gbit/s.

## Format

Copies and inserts, in one zstd frame for each 4 MiB of the target. Frames are encoded in parallel, and the decoder needs
only zstd's window. `zstd --patch-from` was ruled out in the design, because applying it takes 1 GB.

## Matching

The index has one 32-byte seed for each 1 kB of a 500 MB base. Each cell is the patch's percent of the file, and the CPU
seconds of `chunk diff`, about 2 of which are hashing and reading for 494 MB. The machine was loaded; one run each.

| | A | B | C |
| --- | --- | --- | --- |
| event logs, 494 MB, 1% of the rows | 0.23, 3.5 s | 0.19, 2.9 s | 0.19, 2.9 s |
| the same, one column | 16.8, 53 s | 1.40, 21 s | 1.41, 4.3 s |
| the same, an added column | 19.0, 56 s | 0.82, 22 s | 0.82, 5.0 s |
| sensor rows of 96 bytes, 96 MB, 1% of the rows | 1.56, 3.9 s | 0.54, 1.3 s | 0.64, 1.6 s |
| the same, one column | 11.5, 12 s | 0.44, 1.4 s | 0.44, 1.4 s |
| Parquet, 215 MB, 1% of the rows | 61.6, 3.7 s | 63.3, 2.8 s | 63.5, 2.6 s |

- A (36d0b6e): accept every seed as an anchor, and then fill the gaps by a local search. The wrong guess was that a seed
  which is unique in the index is unique in the file. The index holds 0.1% of the offsets, so frequent addresses look
  unique, and each of them pulled the local search to an unrelated row.
- B: follow an anchor with a chain of local matches while two thirds of the bytes match. Search the index at growing
  intervals, and leave the chain only for a longer match. A match of 1 KiB reset the interval, which every long row did.
- C, chosen: B with 8 KiB for that reset.

## Giving up

Encoding until the patch is too large needs the whole base first, from the origin if there is no `--base`. `Put` instead
indexes the target sparsely, and looks up 24 samples of the base in it: 1% of the base, in one round of range requests.

A "patch" without any copy would still compress JSON Lines to about 27%, and save a worker 26 s. We make none below 20% of
common bytes: it costs the publisher a quarter more upload, and would slow a rewrite wherever the publisher's link is the
limit. The limit of 70% keeps Parquet with scattered edits (54 to 67%) and merges of two chunks, and drops re-encodings
(over 90%). Neither limit was tuned further.

A worker needs every base of a patch, and in a large fleet none holds both parts of a merge. So a further base is used only
if a floor of workers hold them all; the rest of a merge is compressed literals.

## Times

498 MB of JSON Lines; a `dev` cluster with three workers and budgets of 2 GB/s; 32 idle cores; loopback without a rate
limit. Seconds until committed / until served, in three alternating runs. The first run of each build was slow throughout,
for an unknown reason; that of b376605 also generated the data, and reached its time limit before the last case.

| | b376605 | df5cba3 |
| --- | --- | --- |
| append | 4.38/8.98, 2.01/4.11, 2.06/4.14 | 1.89/5.95, 1.71/3.93, 1.75/4.02 |
| 100 rows, `--base` | 4.06/8.65, 1.97/3.90, 2.08/4.20 | 3.64/5.83, 1.67/2.66, 1.60/2.58 |
| 100 rows, base from the origin | 4.32/9.41, 1.88/3.70, 2.03/4.10 | 3.04/5.26, 1.83/2.86, 1.74/2.93 |
| rewrite, `--base` | 4.71/9.30, 2.07/4.20, 2.02/4.50 | 2.49/6.33, 1.76/3.73, 1.66/3.87 |
| rewrite, `--no-patch` | 4.66/9.25, 2.04/4.10, 2.16/4.40 | 3.05/7.01, 1.52/3.56, 1.64/3.76 |
| rewrite, base from the origin | none, 2.06/4.10, 2.20/4.50 | 3.09/7.00, 1.72/3.89, 1.84/4.02 |

The gain before the commit comes from running SHA-256, BLAKE3 and the validation concurrently. Splitting the validation
among cores and uploading S3 parts in parallel were not measured alone. Giving up costs at most 0.25 s, so `--no-patch` is
only for an origin that charges for reads.

## The cost of recognizing a rewrite

The table above suggests 9% for a rewrite with the base from the origin, against a limit of 5%, but from two runs.
`BenchmarkEstimateRewrite` isolates the estimate: milliseconds on one shared core, in alternating runs.

| | before | after |
| --- | --- | --- |
| a bit filter in front of the index, whose probes were mispredicted | 140, 126, 124 | 90, 83, 84 |
| the filter, and pages of 4 KiB for every matcher | 140, 126, 124 | 74, 66, 63 |
| chosen: the filter, and pages of 1 KiB for the estimate only (busier machine) | 196, 155, 201 | 72, 92, 76 |

Frequent values are false anchors, and each cost a read of 16 KiB. Small pages also cut the allocations from 30 to 7 MB,
but slowed `chunk diff` of 100 edits from 0.88 to 0.94 s, so the encoder keeps its own. The filter left that time unchanged.

Whole puts of 499 MB until committed, 20 alternating runs on six shared cores, with downloads paused:

| | fastest | median | slowest | CPU seconds |
| --- | --- | --- | --- | --- |
| `--no-patch` | 1.42 s | 2.04 s | 3.29 s | 2.40 |
| base from the origin | 1.48 s | 2.04 s | 3.69 s | 2.65 |
| `--base` | 1.30 s | 1.98 s | 3.47 s | 2.56 |

The difference in time is below the noise. The extra CPU time fell from 0.53 to 0.24 s, so a publisher with one core and an
unlimited link would still lose 10%.
