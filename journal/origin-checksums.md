# Checking an edit's object without reading it

## Problem

Workers build an edit from a patch, so none reads its object. A [wrong object must not become visible](bugs/unverified-object-visible.md), so the leader hashed each one. On 1 Gbit/s that is 4 s for 500 MB, and 2.2 hours for 2,000 edits.

## Which checksum

The publisher computes it in the pass that computes the SHA-256, and the leader compares it with the origin's in one `HEAD`.

| option | outcome |
| --- | --- |
| SHA-256 | Used where the origin has it: the file origin, and a single `PUT` to S3. That of a multipart upload is a hash of hashes, which depends on the uploader's part size. |
| MD5, as the ETag | The only one that SeaweedFS 4.18 verifies. At 0.7 GB/s it would slow every publisher's pass, and multipart uploads and encryption change it. Not built. |
| CRC-32C | The first choice, and built in the publisher (b3e5838b). S3 has it only if the upload requested it, so the upload protocol would have changed, with no Amazon bucket to test that against. |
| CRC-64/NVME | Chosen. Amazon's API reference says that S3 adds it to any object that is uploaded without a checksum. Uploads stay as they are, and imports gain too. |

A bare CRC had a hole. If someone edits a manifest's hashes and patch, and leaves its URL and CRC, the workers build the new bytes while the origin attests the old ones. So the field is the CRC of the object followed by its SHA-256. The leader extends the origin's CRC by those 32 bytes.

## When it counts

- Only after that origin has refused an upload with a wrong checksum of the same algorithm. A store may otherwise just repeat what it was told. A bucket that the schedulers cannot write never qualifies.
- Only beside a successful read of one byte, since an object in cold storage has a checksum too.
- Never for an object that a read has found wrong, and never as evidence against one. Any doubt goes to the full hash.
- The file origin attests only what its process has hashed, while the inode and the modification time are unchanged. A file's name proves nothing, since operators copy files into that directory.

This no longer finds damage that an origin's disk causes between the upload and the check. No check found damage after it either, until a repair.

| store, as run | upload in one `PUT` | our multipart upload | another tool's multipart upload with CRC-64/NVME |
| --- | --- | --- | --- |
| MinIO 2025-01-20 | attested | not attested | attested |
| SeaweedFS 4.18 | not attested | not attested | not attested |

Amazon S3 was not run.

## Without a checksum

SHA-256 cannot be divided, and giving whole objects to the schedulers in turn would triple the throughput but leave each edit at 4 s. BLAKE3 can be divided, and workers already verify that the root and the SHA-256 describe the same bytes. So the schedulers hash ranges of 8 MiB, and the leader joins the results.

Each scheduler has four ranges in flight, and gets the next when one ends. Fixed thirds would let the slowest link decide. The last ranges are repeated elsewhere only after half the elapsed time, and at least a second: doing so at once could read a fifth of a 500 MB object twice.

## What was measured

With the file origin, `TestPublishedPatchesCoverEditsGrowthMergesAndSplits` requires that the schedulers read none of its edits' bytes. Neither method has been timed on real processes. The shared hash's bound, 1.3 s for 500 MB on three links of 1 Gbit/s, is computed.
