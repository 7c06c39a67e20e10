# The only current disk revealed no rollback if its epoch was used again

**Found by** an independent tester (a model) of the fixes to rollbacks.

**Symptom.** Two new schedulers, without `last-epoch`, recovered from a rolled-back archive whose lost history had had a recovery. The third then started with the current disk. The cluster kept serving the replaced rows, and for an equal epoch `status` advised emptying that disk.

**Cause.** A disk was compared with a seal, and its evidence was sent, only if the seal had a higher epoch. That comparison used only epochs and sequences, so a second recovery with a longer archive also replaced the disk.

**Fix.** History IDs tell the branches apart. A disk that has ended a recovery is of another branch if the archive's head has another history and no higher epoch, or if the seal that ends the disk's epoch follows another history, which each seal now records. The disk names the archive's history in its evidence, and only a leader of that history accepts it, so one wrong `--archive` stops no cluster. That leader stops as for any rollback. The disk is kept until `recover` accepts the loss, whose epoch exceeds the disk's.

**Cost.** Nothing records where the branches have diverged, so that loss covers every earlier number.

**Limits.** `status` only advises keeping the disk in three cases. Below command version 5, no scheduler of v0.4.0 would store the rollback. A recovery that has not ended may be an abandoned one, whose disk must not stop the corrected cluster. And a disk from before the archive's last accepted loss, by the clock, is part of that loss.

**Tests.** `TestLateDiskOfAReusedEpochRevealsARollback`, `TestDiskOfAReusedEpochIsKeptUntilItsLossIsAccepted`, `TestDiskOfAnAbandonedRecoveryRevealsNoRollback`, `TestStatusAdvisesToKeepADiskOfAReusedEpoch`. `TestDiskOfAnUnfinishedRecoveryRevealsARollback` is expected to fail: such a disk can have changes from before its recovery. A comparison of its last epoch end was not tried.
