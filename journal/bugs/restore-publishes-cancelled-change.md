# A restore published a change that was cancelled after the backup

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The change resumed and became visible.

**Cause.** It was pending in the backup.

**Fix.** An in-place restore repeats the cancellations of the state that it replaces, except those by a dataset's deletion, which it undoes. After the loss of all disks the cancellation cannot be recovered: a change that has not started leaves nothing on any node, so the histories with and without its cancellation look the same.

So if the replaced state cannot know a change's outcome, the restore holds it: it downloads, but is published only at `resume deletions`. The operator repeats the cancellation without a race. A new change releases those that it depends on, because step 4 could not otherwise wait for it.

A tester (a model) found three faults in that hold: [reverts](cancellation-does-not-repeat-a-revert.md), [keyed reruns](keyed-rerun-stays-held.md) and [second restores](second-restore-drops-the-hold.md).

**What remains.** A cancellation that the operator does not repeat is lost, like any other call after the backup. Cancelling all pending changes instead would lose acknowledged ones that the backup has.

**Cost.** A restore cannot undo a cancellation: submit the change again. After the loss of all disks, the backup's pending changes become visible later.

**Tests.** `TestInPlaceRestoreKeepsACancellation`, `TestRestoreOfADeletedDatasetResumesItsPendingChanges`, `TestCancellationCanBeRepeatedUntilDeletionsAreResumed`, `TestRepeatedChangeReleasesOnlyItsDependencies`, `TestInPlaceRestoreHoldsOnlyTheChangesThatTheSchedulersLack`, `TestHeldChangeIsPublishedOnceItIsReleased`, `TestPendingChangesOfABackupWaitForTheRepeatedCancellations`. `TestRestoreOnEmptyDisksKeepsACancellation` is expected to fail.
