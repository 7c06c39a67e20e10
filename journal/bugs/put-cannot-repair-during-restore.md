# A put could not repair the object that a restore waited for

**Found by** an independent tester (a model) of restores.

**Symptom.** `chunk put` of the original file failed with "a restore is in progress".

**Cause.** A restore refused every change. A put never overwrites an object: it uploads a new generation, which needs a new version.

**Fix.** A restore admits a change that only stores again chunks with a wrong object and no listed copy. It enters the catalog at once, with the former root and format. No gateway gets a snapshot before the restore ends, and that waits for the new version's placement.

At first `--wait` then returned during the restore, because every gateway counted as lagging. A change is now served only after the restore, and the gateways' lag counts from its end.

**Cost.** It needs an administrator's credentials, because publishers may have been revoked after the backup.

**Tests.** `TestPutRepairsTheObjectThatARestoreWaitsFor`, `TestRestoreAdmitsOnlyTheRepairOfAWrongObject`.
