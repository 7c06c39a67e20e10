# The only current disk revealed no rollback if its epoch was used again

**Found by** an independent tester (a model) of the fixes to rollbacks.

**Symptom.** Two new schedulers, without `last-epoch`, recovered from a rolled-back archive whose lost history had had a recovery. The third then started with the current disk. The cluster kept serving the replaced rows, and for an equal epoch `status` advised emptying that disk.

**Cause.** A disk was compared with a seal, and its evidence was sent, only if the seal had a higher epoch. That comparison used only epochs and sequences, so a second recovery with a longer archive also replaced the disk.

**Fix.** History IDs tell the branches apart. A disk that has ended a recovery is of another branch if the archive's head has another history and no higher epoch, or if the seal that ends the disk's epoch follows another history, which each seal now records. The disk names the archive's history in its evidence, and only a leader of that history accepts it, so one wrong `--archive` stops no cluster. That leader stops as for any rollback. The disk is kept until `recover` accepts the loss, whose epoch exceeds the disk's.

**Cost.** Nothing records where the branches have diverged, so that loss covers every earlier number.

**Second fix.** An independent tester (a model) of the archive's search had the disk replaced silently in two ways, on a build whose ordinary epochs had no clock offset. A move of the archive left the seal with the history ID behind. And a disk in an unfinished recovery was never compared, so two more recoveries replaced it. With offsets, the first was reported and the second disk was kept without a report, but only if the clock had advanced; and the disk of an abandoned recovery refused every later seal.

`compareBranches` now looks the first number of the disk's epoch up in the catalog's epoch ends, which move with the archive. For an unfinished recovery it takes the disk's own end of the epoch before. If the archive has that epoch up to that sequence, the recovery was abandoned, and the leader continues. Otherwise the leader stops. The comparison depends on the offsets: without them two recoveries of one epoch have the same first number.

**Tried and undone.** A later seal also replaced the disk of an abandoned recovery. Another tester (a model) lost a dataset and a revocation that way, because an unfinished recovery acknowledges calls once most workers have reported (`TestDiskKeepsTheCallsThatItsUnfinishedRecoveryHasAcknowledged`). A disk does not record whether it has such calls, so it is kept, and must be emptied by hand. `TestDiskOfAnAbandonedRecoveryJoinsALaterEpoch` is an expected failure.

**Limits.** `status` only advises keeping the disk in these cases. Below command version 5, no scheduler of v0.4.0 would store the rollback, and no epoch end exists. A disk does not record where its last published epoch ended if its unfinished recovery accepts a loss, or if the end of its recovery is in its log but not known to be archived. Its last epoch end is no substitute: it can be that of a backup or of another unfinished recovery, and would stop a healthy cluster. A flag in each epoch end was not tried. And a disk from before the archive's last accepted loss, by the clock, is [part of that loss](disk-before-second-fill-stops-cluster.md).

**Tests.** `TestLateDiskOfAReusedEpochRevealsARollback`, `TestDiskOfAReusedEpochIsKeptUntilItsLossIsAccepted`, `TestDiskOfAnAbandonedRecoveryRevealsNoRollback`, `TestDiskOfAnUnfinishedRecoveryRevealsARollback`, `TestDiskOfAnUnfinishedRecoveryRevealsARollbackInALaterEpoch`, `TestEpochEndsCompareADiskWithTheArchive`, `TestStatusAdvisesToKeepADiskOfAReusedEpoch`. `TestDiskWithoutAKnownEndOfItsLastPublishedEpochRevealsARollback` is expected to fail.
