# A disk from before a second fill stopped a healthy cluster

**Found by** an independent tester (a model) of the archive's search.

**Symptom.** A cluster was filled twice from one backup, without `last-epoch`, and reached epoch 67. A scheduler then started with a disk of the first fill's epoch 66. The leader reported a rollback, and accepted no change.

**Cause.** `checkSealHasRecords` compared the disk's whole number with that of the last accepted loss, whose epoch was 65. Only `CheckOtherBranch` compared the offsets, which follow the wall clock.

**Fix.** Both use `precedesLastLoss`. The offset does not count for a disk that itself has that loss: a recovery by v0.4.0 continues it without an offset, and such a disk may have the only copy of later changes.

**Tests.** `TestLossCoversAHigherEpochOnlyIfThatBeganEarlier`, `TestEpochEndsCompareADiskWithTheArchive`.
