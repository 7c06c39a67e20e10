# A restore never fitted on a full fleet

**Found by** an independent tester (a model) of regressions.

**Symptom.** On a fleet that was 75% full, the restore stayed pending, and blocked its keys.

**Cause.** One atomic change of a dataset needs space for both generations.

**Fix.** If the additions do not fit below 95% of the operators' capacities, the rollback is divided into up to 1,000 changes, each of which replaces whole overlapping chunks. Their bounds depend only on the backup, so a repeated restore joins the pending ones.

At first that test compared the chunks' sizes with spare bytes that follow from charges. Another tester showed that chunks of 1 kB, which are charged 12 KiB, then still never fitted. It now uses the charges at each operator's block size.

**Cost.** Such a restore is not atomic, and waits for the retention of the chunks that its earlier steps replace.

**Tests.** `TestRollbackTakesStepsOnlyIfItDoesNotFitAtOnce`, `TestRollbackComparesChargesWithTheSpareBytes`, `TestRestoreOntoFullDisksProceedsInSteps`, `TestRestoreThatFitsInNoStepKeepsServingUntilThereIsSpace`.
