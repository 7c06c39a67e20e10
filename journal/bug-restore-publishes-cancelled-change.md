# A restore published a change that was cancelled after the backup

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The change resumed and became visible.

**Cause.** It was pending in the backup.

**Fix.** An in-place restore repeats the cancellations of the state that it replaces, except those by a dataset's deletion, which it undoes. After the loss of all disks the cancellation cannot be recovered: a change that has not started leaves nothing on any node, so the histories with and without its cancellation look the same.

**Not tried.** That argument does not exclude a hold: the backup's pending changes could wait for `resume deletions`, so that the operator repeats a cancellation without a race. A change of step 4 that depends on a held one would wait too, so the procedure would have to change.

**Cost.** A restore cannot undo a cancellation: submit the change again.

**Tests.** `TestInPlaceRestoreKeepsACancellation`, `TestRestoreOfADeletedDatasetResumesItsPendingChanges`. `TestRestoreOnEmptyDisksKeepsACancellation` is expected to fail.
