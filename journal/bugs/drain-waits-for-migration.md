# A drain replaced no adopted copy during a migration

**Found by** an independent tester (a model) of the planner, as a lead that a developer (a model) reproduced in a planner test.

**Symptom.** A draining worker kept its adopted copies of an incomplete import until `migration finish`.

**Cause.** A migration withheld every download of an import, including that of a drain.

**Fix.** A chunk that has its floor with the draining holder gets its replacement, as a visible chunk does. The replacement leaves space for the replicas that started imports still lack, because a worker skips a file that does not fit.

**Cost.** One download for each such copy, which can duplicate a surplus file that a worker has yet to report.

**Tests.** `TestDrainReplacesAnAdoptedCopyDuringAMigration`, `TestDrainLeavesTheSpaceForLaterAdoptions`, `TestDrainEndsAfterAMigration`.

**Open.** The retired copies stay until `migration finish` (`TestDrainEndsDuringAMigration`, expected to fail). Dropping them was not tried: it would break the promise that a migration deletes nothing. A chunk below its floor keeps its draining holder, which only the download of the whole floor would release.
