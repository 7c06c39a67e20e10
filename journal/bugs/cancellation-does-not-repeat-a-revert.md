# A revert could not be repeated after a restore

**Found by** an independent tester (a model) of the restore fixes.

**Symptom.** Two overlapping changes were pending in the backup, and the first was later reverted. The docs said to cancel it instead, which failed the second, or let it publish the reverted rows.

**Cause.** The restore held the first change, and a revert needs a visible one. A cancellation differs from a revert once the change has dependents.

**Fix.** Until `resume deletions`, the revert of a pending change of the backup releases it and is unavailable, so the client retries until the change is visible.

**Cost.** The reverted rows are visible again for a short time, as they were originally.

**Tests.** `TestRevertOfAHeldChangeReleasesItAndKeepsItsDependents`, `TestRevertOfAPendingChangeOfABackupCanBeRepeated`.
