# A restore failed reads and lost revocations with nodes of 673dc45

**Found by** an independent tester (a model) of the fixes of restores.

**Symptom.** 37 of 99 reads gave `stale_snapshot`, and a revoked publisher deleted a chunk.

**Cause.** Those workers age snapshots by the numbers of a restore, and no such node reports revocations.

**Fix.** They are told of no replaced version until `grace_window` after the restore. If too few nodes could vote, publishers wait for `resume deletions`, and `status` asks for the revocations.

**Cost.** The operator repeats those revocations. Until then, a revoked administrator is accepted.

**Tests.** `TestOutdatedWorkerIsToldOfNoReplacementDuringARestore`, `TestRestoreWithOutdatedWorkersAwaitsTheOperatorsRevocations`.
