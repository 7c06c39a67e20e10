# An import that was repeated after a restore undid a correction

**Found by** an independent tester (a model) of the change history.

**Symptom.** An import skipped a chunk that a put had corrected meanwhile. After an in-place restore, both were repeated in order, and the import replaced the correction.

**Cause.** A skipped or refused chunk is dated only by its import's beginning, whose discarded entry was never read.

**Fix.** A chunk without a discarded submission is dated by the discarded beginning of its upload or import. With `skip_outdated`, an outdated repetition is skipped, so the import's other chunks are published.

**Cost.** One more lookup for each imported chunk after a restore.

**Test.** `TestRepeatedImportKeepsTheChangesAfterItsDiscardedBeginning`.
