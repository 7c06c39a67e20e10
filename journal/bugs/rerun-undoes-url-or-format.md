# A rerun undid a later change of URL or format

- **Found by:** three independent testers (models).
- **Symptom:** a repeated import moved a chunk back to its staging object, and a repeated put made it opaque again.
- **Cause:** tombstones were stored with the resolved format, and looked up before it was resolved. A failed or skipped submission had no tombstone of its URL.
- **Fix:** a request without a format looks up every format. Each removed, failed or skipped version gets a tombstone of its object, in which all uploads count as one URL. The property test found the skipped case. A tombstone keeps the version of the first run.
- **Cost:** two tombstones for each removed version instead of one, kept forever.
- **Tests:** `TestRerunKeepsALaterURLOrFormat`, `TestRerunOfAPutKeepsAMoveAlthoughItsUploadHasANewURL`, `TestSkippedChunkStaysOutdatedWhenItsBytesReturn`, `TestFailedForcedRunDoesNotRenewOutdatedContents`, `TestNoRerunUndoesALaterChange`.
