# A reboot prefers an abandoned archive to newer disks

**Found by** reading the fix of [a move to such an archive](other-archive-replaces-history.md). A test then confirmed it.

**Symptom.** All schedulers rebooted with `--archive` at a longer archive that the cluster had abandoned in the same epoch. They recovered its history, and lost an acknowledged change.

**Cause.** A recovery took a longer archive, a later epoch, and any error of the replay as proof that a disk was old, even if the disk named another archive. A scheduler followed any later seal for the same reason.

**First attempt.** A disk that was current with its own archive refused another one of the same epoch. An independent tester (a model) of that fix showed that a later epoch still discarded three current disks, and that one disk from before an ordinary move now prevented every recovery. It also did nothing if the disk's archive could not be read.

**Fix.** One check, in `recovery/disk_check.go`, precedes both the consent to a seal and the following of one. An archive replaces a disk only if it is the disk's own, the end of its pointers or a copy of it, if both other disks are as new and name it, or after `recover`. Disks that were empty at the seal do not count. An unreadable disk also needs another that is as new. A slow member's verdict is skipped only for a disk that names the same archive.

**Cost.** After a move without a pointer, a disk from before it needs [a later disk](outdated-disk-blocks-two-schedulers.md), or the operator. Three such disks look exactly like three current ones beside an abandoned archive.

**Tests.** `TestRebootAtAnAbandonedArchiveLosesNoChange`, `TestDiskFromBeforeAMovePreventsNoRecovery`, `TestDiskFollowsNoSealOfEmptyDisksInAnotherArchive`, `TestUnreadableDiskNeedsAnotherThatIsAsNew`.
