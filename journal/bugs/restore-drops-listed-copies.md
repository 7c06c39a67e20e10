# A restore dropped the copy that gateways listed

**Found by** an independent tester (a model) of the fixes of restores.

**Symptom.** On full disks, 69 of 72 queries failed while every worker ran.

**Cause.** It dropped surplus copies of discarded versions at once, without knowing which were listed. The simulator's checker excused those drops.

**Fix.** Those drops and the exception in the checker were removed. [A later fix](restore-on-full-disks-misses-floors.md) reclaims space after a retention, with the workers' knowledge of what was listed.

**Tests.** `TestRestoreOnFullDisksDropsNothingForOneRetention`, `TestRestoreAtThreeQuartersFillKeepsEveryChunkReadable`, `TestSeedsThatFoundFaults`.
