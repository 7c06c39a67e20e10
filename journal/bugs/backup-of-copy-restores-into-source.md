# A copy's backup restored into the original, whose object the copy then collected

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** `restore staging.backup` on the original exited 0, and the copy's `origin gc` later deleted an object that the original served.

**Cause.** A copy that a backup had filled kept the cluster ID, so its backup passed for the original's own.

**Fix.** A declared copy has another cluster ID. For an undeclared one, a backup that is ahead of the cluster, or has a lost history that the cluster lacks, needs `--force` if it would restore an upload that the cluster has not registered. Checking every backup would have refused those of an accepted loss, and those with forced imports.

**Cost.** None.

**Tests.** `TestBackupOfAnUndeclaredCopyNeedsForceInItsSource`.
