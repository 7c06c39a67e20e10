# Workers of v0.4.0 revealed no rollback to before a fill

**Found by** an independent tester (a model) of the rollback's detection.

**Symptom.** The archive was copied, a backup filled the cluster, and a chunk was corrected. The schedulers then recovered from the copy, and served the replaced rows, although all workers had seen the fill.

**Cause.** A sequence with another [tag](rollback-to-the-time-of-a-fill.md) than the catalog's was no claim. During the recovery it was compared with the archive's, which can be higher, because a fill continues the backup's sequence.

**Fix.** A catalog without a loss has never announced a tag, so any tagged sequence is ahead of it. The usual thresholds apply: over a third of the workers, and at least two after the recovery's end. Once the loss is accepted, the catalog has one, and the rule no longer applies.

**Still open.** If the copy already has a loss, an unknown tag is either that of a later loss, or that of an earlier one which the accepted loss has discarded. A worker keeps its tag through any number of epochs, so the reports can be equal. Counting it would stop a cluster again for an accepted loss. It counts only during a recovery, and if its sequence is higher.

**Tests.** `TestWorkersWithoutProofsRevealARollbackToBeforeAFill`, `TestLateWorkersWithoutProofsRevealARollbackToBeforeAFill`, `TestOneWorkerCannotClaimARollbackToBeforeAFill`. `TestWorkersWithoutProofsRevealARollbackToBetweenTwoFills` is expected to fail.
