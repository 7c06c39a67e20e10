# A rerun undid a change that had an earlier attempt

- **Found by:** an independent tester (a model) of the change rules.
- **Symptom:** a change was refused or cancelled, a job failed, the change was forced and served, and the rerun of the job undid it.
- **Cause:** a put was dated by its first upload, and a deletion by any earlier one with its ranges. Since 57791fe the model did the same for deletions.
- **Fix:** only the first submission of an upload, without `--force` or `--expect`, has the age of its beginning. A deletion retries only an identical, unforced request. The model is strict again.
- **Cost:** one tombstone (40 bytes in memory) for each distinct unforced request, kept forever. A deletion does not count as the retry of one from before the upgrade, so the addition that follows it may need `--force`.
- **Tests:** `TestPutKeepsALaterChangeThatHadAnEarlierAttempt`, `TestDeliberateDeletionIsNoRetry`, `TestNoRerunUndoesALaterChange`.
