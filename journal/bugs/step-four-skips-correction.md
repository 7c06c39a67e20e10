# A repetition in the original order skipped a correction

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A put failed before a backup, and was rerun and corrected after it. After an in-place restore, the repeated correction was skipped.

**Cause.** The restore kept no discarded tombstone whose key the backup also had, so the repeated put counted as new.

**Fix.** It also keeps one that names another change than the backup's.

**Tests.** `TestCorrectionOfAChunkThatFailedBeforeTheBackupCanBeRepeated`.
