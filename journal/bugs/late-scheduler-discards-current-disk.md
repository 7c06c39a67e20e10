# A scheduler that boots late discards the only current catalog

**Found by** an independent tester (a model) of the fixes of the recovery.

**Symptom.** Two schedulers lost their disks, and sealed an archive that was rolled back. The third booted 8 s later, and followed the seal. `vouch` then had no current catalog, and the gateway served replaced rows. With an abandoned archive the third refused at first, and followed after one more reboot of the others.

**Cause.** A disk followed any later seal at its own URL without a comparison. Each seal also recomputed whether it came from an empty disk.

**Fix.** Before it follows a seal, a scheduler compares its archived sequence with the end of its epoch in the sealed catalog, at any URL. It keeps a longer disk until a later epoch records an accepted loss, and `status` shows the reason. Its greeting carries that sequence to the leader, which stops as for a worker's proof. A seal of empty disks stays one until all three schedulers found a later one, or a loss is accepted.

**Cost.** A scheduler that did not consent to a seal replays its disk and loads the archive once before it follows.

**Below command version 5** a catalog has no epoch ends. But no release collects a seal, and a seal's last record begins its epoch. So the disk also compares its sequence with the first seal after its epoch (`TestLateDiskRevealsARollbackBelowCommandVersion5`). The leader does not stop then, and a move to another store leaves the seals behind.

**Limit.** `vouch` needs the sealed archive removed, because that fences the disk's epoch.

**Tests.** `TestLateDiskKeepsTheRecordsThatASealLacks`, `TestLateDiskAloneStopsTheSchedulersUntilItsLossIsAccepted`, `TestDiskFollowsNoSecondSealOfEmptyDisksInAnotherArchive`, `TestSealIsFromAnEmptyDiskUntilAllConsentOrALossIsAccepted`.
