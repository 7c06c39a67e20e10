# A restore never fitted on a full fleet

**Found by** an independent tester (a model) of regressions.

**Symptom.** On a fleet that was 75% full, the restore stayed pending, and blocked its keys.

**Cause.** One atomic change of a dataset needs space for both generations.

**Fix.** If the additions do not fit below 95% of the operators' capacities, the rollback is divided into up to 1,000 changes, each of which replaces whole overlapping chunks. Their bounds depend only on the backup, so a repeated restore joins the pending ones.

**Cost.** Such a restore is not atomic, and waits for the retention of the chunks that its earlier steps replace.

**Tests.** `TestRollbackTakesStepsOnlyIfItDoesNotFitAtOnce`, `TestRestoreOntoFullDisksProceedsInSteps`, `TestRestoreThatFitsInNoStepKeepsServingUntilThereIsSpace`.
