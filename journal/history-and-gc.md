# Reverts, the history and origin gc

## What a revert compares

By version IDs, reverting B and then the earlier A is refused, because the first revert gave A's bytes a new ID. So a revert compares ranges and SHA-256. That also makes a repetition a no-op without an idempotency key.

The first version restored a change's `Removes`. A change that supersedes another inherits its removals, so its revert also undid that acknowledged change, or not, depending on whether the planner had started it. A revert now restores what the request replaced at its submission.

That list was dropped whole if one of its chunks belonged to a change that then failed, so the revert again undid the superseded change, and deleted a superseded append. `TestCatalogMatchesSequentialModel` showed it after 679 random histories. Now only the failed chunks are exchanged for the inherited removals. If a superseded change altered only part of one, as after a failed split, no catalog is right, and the revert is refused.

## The size of the history

Details are kept encoded: about 350 bytes for a correction of one chunk, with what its revert needs. The limits are 500,000 changes, which is 34 days at 600 an hour, and 512 MiB. Receipts, outcomes and tombstones stay for ever, since P8 has no time limit.

A change's details are one checkpoint record, and the decoder refused records above 256 MiB. After `dataset delete` of 1.5 million chunks (318 MB), no checkpoint could be read. The decoder now has no limit that the encoder lacks. Contents above 128 MiB are not kept, so that one change cannot evict the whole history.

## Names of uploads

b376605 uploads to `DATASET/SHA256`. Two clusters in one bucket share that object, and a put of the same bytes reuses the URL that a delayed DELETE is heading for.

| option | why not |
| --- | --- |
| list the bucket, and delete what the catalog lacks | deletes imported objects, and other clusters' |
| the cluster ID in the name, and a generation for each collection | a restore forgets later tombstones and reuses a generation; two restores of one backup can share an epoch |
| **a random token in the name, committed before the upload** | chosen; costs one commit for each upload, in place of the barrier that it had |

References are counted by the URL's last segment, so another spelling of the URL or a moved origin counts too. After a restore, an unreferenced upload is never reused, because the discarded history may have collected it.

A scheduler checks a new version's object if, at the submission, workers can link its bytes. Workers used to be allowed to link whenever such a copy existed at the assignment. So after an import of the same files under new URLs, followed at once by the deletion of the old dataset, nobody read the new objects. A worker now downloads unless a scheduler checks the object, or a visible version has shown that URL to be right.

Objects that b376605 uploaded are never collected: nothing shows which cluster created them. A put reuses them, so that a rerun after the upgrade stays a no-op.

A cluster cannot see references from another that imported its URLs or was restored from its backup. The manual says so.

## A scheduler's clock and S3

A clearer error would have been enough for a wrong region, but not for a clock: P9 promises a day. minio-go signs only with the local clock, so requests are signed again by the AWS signer, with the time of S3's last `Date` header plus monotonic time since.
