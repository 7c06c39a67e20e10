# A reboot prefers an abandoned archive to newer disks

**Found by** reading the fix of [a move to such an archive](other-archive-replaces-history.md). A test then confirmed it.

**Symptom.** All schedulers rebooted with `--archive` at a longer archive that the cluster had abandoned in the same epoch. They recovered its history, and lost an acknowledged change.

**Cause.** `loadDiskState` takes `ErrDiverged` as proof that the disk is old, even if the disk names another archive.

**Fix.** If the disk is current with the archive that it names, a recovery from another one needs `recover`.

**Remains.** If the named archive cannot be read, the two cases look alike, and the configured archive wins.

**Test.** `TestRebootAtAnAbandonedArchiveLosesNoChange`.
