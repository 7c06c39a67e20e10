# A drain replaced no adopted copy during a migration

**Found by** an independent tester (a model) of the planner, as a lead that a developer (a model) reproduced in a planner test.

**Symptom.** A draining worker kept its adopted copies of an incomplete import until `migration finish`.

**Cause.** A migration withheld every download of an import, including that of a drain.

**Fix.** A chunk that has its floor with the draining holder gets its replacement, as a visible chunk does. The replacement leaves space for the replicas that started imports still lack, because a worker skips a file that does not fit.

**Cost.** One download for each such copy, which can duplicate a surplus file that a worker has yet to report.

**Tests.** `TestDrainReplacesAnAdoptedCopyDuringAMigration`, `TestDrainLeavesTheSpaceForLaterAdoptions`, `TestDrainEndsAfterAMigration`.

**Second fix.** The retired copies still stayed until `migration finish`, and a chunk below its floor kept its draining holder. A draining worker is now exempt from both rules of a migration. Its chunks download their whole floor. From command version 5 on, its retired copies are deleted after the retention, unless a pending version lacks its floor or `pause deletions` is set. The pause protects copies that an import may still adopt, and a draining worker's are about to leave anyway; an adopted original is never deleted.

That costs up to a floor of downloads for each such chunk. Tests: `TestDrainEndsDuringAMigration`, `TestDrainOfAChunkBelowItsFloorEndsDuringAMigration`, `TestMigrationDeletesOnlyDrainedCopiesAndObeysThePause`, `TestMigrationKeepsADrainingCopyThatNoWorkerCanReplace`.
