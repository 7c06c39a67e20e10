# A restore dropped the copy that gateways listed

**Found by** an independent tester (a model) of the fixes of restores.

**Symptom.** On full disks, 69 of 72 queries failed while every worker ran.

**Cause.** It dropped surplus copies of discarded versions, but cannot know which were listed. The simulator's checker excused those drops.

**Fix.** The early drops and the exception in the checker are removed.

**Cost.** A fleet that cannot hold both catalogs needs more workers, or has unplaced chunks for one retention. No order of steps keeps both promises there.

**Tests.** `TestRestoreOnFullDisksDropsNothingForOneRetention`, `TestSeedsThatFoundFaults`, `TestRestoreOnFullDisksPublishesEveryFloor`.
