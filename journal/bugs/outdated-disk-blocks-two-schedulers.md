# One disk from before a move blocks a recovery of two schedulers

**Found by** an independent tester (a model) of the fixes of the recovery.

**Symptom.** One scheduler was down during a move of the archive, and the former store was deleted. It then booted with one current scheduler, and the recovery waited for an administrator.

**Cause.** The [check of a disk](reboot-prefers-abandoned-archive.md) needed both other disks to name the archive.

**Fix.** One suffices if it has a later epoch, or a strictly later position in the same Raft history. The newest disk thus still makes its own comparison. The archive must reach the disk's sequence, and the disk must name an archive, because an upgrade that was undone repeats log positions.

**Tests.** `TestDiskFromBeforeAMoveRecoversWithOneOtherScheduler`, `TestLaterDiskReplacesOnlyADiskThatTheArchiveMayContinue`. `TestDiskWithoutAnArchiveReferenceRefusesALaterSeal` covers the undone upgrade.
