# A put cannot repair the object that a restore waits for

**Found by** an independent tester (a model) of restores.

**Symptom.** A restore waits for a wrong object, and `chunk put` of the original file fails with "a restore is in progress".

**Cause.** A restore refuses every change, including the dry run before an upload.

**Open.** Admitting the dry run is not enough. A put never overwrites an object: it uploads a new generation, which needs a new version during the restore. Overwriting the object at the origin, or `restore --force`, ends the wait.

**Test.** `TestPutRepairsTheObjectThatARestoreWaitsFor`, expected to fail.
