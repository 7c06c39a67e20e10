# A backup replaced the only file with discarded changes

**Found by** an independent tester (a model) of the fixes of restores.

**Symptom.** Seen by reading: after a restore of an earlier file, a periodic `backup` replaced the later one.

**Cause.** It compared snapshot numbers, and a restore raises the number.

**Fix.** The state records the numbers that each change of epoch skips. `backup` replaces only a file from its own history.

**Cost.** After such a restore, the periodic backup fails until the file is moved.

**Tests.** `TestBackupKeepsAFileWithChangesThatARestoreDiscarded`.
