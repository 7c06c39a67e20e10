# The rerun of an interrupted import undid a correction

**Found by** an independent tester (a model) of the clients.

**Symptom.** An import was interrupted after its first batch, and a range of a later batch was corrected. The rerun replaced the correction.

**Cause.** Only submitted chunks had a date.

**Fix.** Every batch has the manifest's hash, and the first change records the import's beginning. Each chunk is dated by it, like the upload of a put, so the later of two concurrent imports wins in every range.

**Cost.** One more tombstone of 40 bytes for each imported chunk.

**Tests.** `TestRerunOfAnInterruptedImportKeepsLaterChanges`, `TestLaterOfTwoConcurrentImportsWinsInEitherOrder`.
