# A fill failed just after its new cluster had started

**Found by** an intermittent failure of `TestCopyWithAMovedOriginLeavesTheArchiveOfItsSource`.

**Symptom.** `restore` into ready, empty schedulers failed with "no archive exists". A repetition succeeded.

**Cause.** A new cluster is ready before its first write to the archive, which a fill reads.

**Fix.** The restore waits for that write, for at most ten heartbeat intervals.

**Test.** `TestFillWaitsForTheFirstWriteOfTheArchive`.
