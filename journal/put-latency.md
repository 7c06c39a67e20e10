# The time of `chunk put`

## Problem

A trace of S3 requests showed six in series before the first uploaded byte: a probe of the write permission, its abort, a HEAD, the multipart upload's creation, and two for the archive's write.

## Changes

| change | serial steps saved |
| --- | --- |
| the HEAD beside the probe, and the abort in the background | two requests to the origin |
| no wait for the archive in `CreateUpload` | one write to the archive |
| the base and the dataset at once; one listing for the patch and the size check | up to two calls to a scheduler |

The [first attempt](publisher-api.md) without that wait failed puts that spanned a recovery. Now the client asks for it, and uploads again if the registration was lost. No change is acknowledged before the archive has it and its registration. A failing archive still fails `CreateUpload`. That leaked an object if the schedulers' disks were lost within 5 s of its registration, so [the write now runs beside the transfer](bugs/lost-registration-leaks-object.md).

## Result

`TestPutTime`, three alternating runs on a quiet machine, best and worst seconds until the command returns. "Now" also hashes the parts. The changes were not timed separately.

| | file origin, `a1e20d2` | now | S3 with 50 ms, `a1e20d2` | now |
| --- | --- | --- | --- | --- |
| 2.5 MB, the cluster's first | 0.07, 0.13 | 0.07, 0.09 | 0.80, 0.83 | 0.63, 0.64 |
| 2.5 MB | 0.07, 0.11 | 0.08, 0.09 | 0.57, 0.60 | 0.51, 0.52 |
| 500 MB rewritten | 1.07, 1.15 | 0.99, 1.12 | 1.93, 2.17 | 1.96, 2.16 |
| 500 MB edited | 1.09, 1.32 | 1.09, 1.14 | 2.01, 2.50 | 1.92, 2.17 |
| the same, until served | 2.02, 3.13 | 1.48, 1.59 | 7.75, 8.54 | 2.85, 3.19 |

I expected 0.2 s on S3 in every row. But `ListDatasets` now waits until the leader has proven that it is current, which took 0.15 s in one trace. Large files show no gain beyond the noise. The last row's gain comes from the leader's faster check of the object.

## Not done: uploading while hashing

The patch is made and uploaded beside the hashing and the upload. The upload itself waits 0.4 s for the hash, a tenth of its time on 1 Gbit/s. An object's name starts with its SHA-256, which the file origin verifies, a rerun finds, and S3's signature binds. The dry run that spares a refused change its upload needs it too. A temporary name would need a copy on S3, which takes longer than the hash.

## Uploading while validating

The hash still comes first, but nothing else does. For a file of 8 MiB or more, it runs beside the first calls to a scheduler, and the upload starts when it ends. The validation, the dry run and the check of the tables then overlap the transfer. A single `PUT` withholds its last bytes until they pass, and a multipart upload its completion. A refusal aborts it.

That costs a second SHA-256 pass, whose result is compared with the first. The validation starts after the hash, so that the hash has every core of a small machine.

On three sites at 1 Gbit/s, `chunk put` of an edit went from 5.5 s to between 5.0 and 5.2 s on a busier machine, of which the transfer is 4.1 s. The first uploaded byte waits for the hash and one `CreateUpload`; that time was not measured by itself.
