# A put that stalled before its first recorded call overwrote a correction

**Found by** a developer (a model), while fixing a related bug.

**Symptom.** A put waited for its pipe, its hashing or a scheduler, and its range was corrected. The put, or its rerun after a failure, replaced the correction.

**Cause.** A put was dated by the commit that recorded it.

**Fix.** Each attempt of `CreateUpload` states how long ago the put began, so the client's clock need not agree with the leader's. Each scheduler keeps the history's positions by its own monotonic clock, and the leader commits the position of that moment. Time in transit makes the estimate late, so the earlier of the put's two calls counts. For a moment before the scheduler's own start, it uses the wall-clock times of up to 4,096 earlier changes. Until the submission, the client stores the start in a file beside its credentials, for a rerun. Imports and deletions had the same fault, and their reruns now use such a file too.

Stored wall-clock times alone were rejected: after a clock is set back, they would refuse every correction of a recent change. So was a marker keyed by samples of the file: a correction of equal size would inherit the start of the put that it corrects.

**Cost.** One more concurrent SHA-256 pass and a short-lived file for each put, up to 0.5 s after an interruption, and under 10 MB on each scheduler. A put that spans a failover can be misdated by the difference of the leaders' clocks.

**Tests.** `TestPutThatStallsBeforeItsFirstCallKeepsALaterChange`, `TestRerunOfAPutThatReachedNoSchedulerKeepsALaterCorrection`, `TestRerunOfAnImportOrDeletionThatReachedNoSchedulerKeepsALaterCorrection`, `TestTimelineFindsTheLastChangeBeforeAPutBegan`, `TestStalledPutsAreOrderedByTheirBeginnings`.

**No fix is possible** if the first run left nothing in the cluster or on the rerun's machine. Take two histories: such a put fails, a correction is published, and the put is repeated; or the first put never ran, and the second deliberately replaces the correction. The second put has the same input and gets the same answers in both, but must be refused in only one. Refusing both would refuse every plain correction. Only the job can tell them apart, by `--expect`. `TestRerunOfAnUnrecordedPutOnAnotherMachineKeepsALaterCorrection` is expected to fail.
