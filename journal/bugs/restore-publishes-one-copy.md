# A restore published a chunk on one of three replicas

**Found by** an independent tester (a model) of the fixes of restores.

**Symptom.** One crash then failed its reads.

**Cause.** The restore ended by itself when downloads stalled.

**Fix.** It waits for the floor, unless the operator resumes deletions or has forced it.

**Cost.** On full disks, or with fewer operators than the floor, a restore needs an operator.

**Tests.** `TestRestoreAtThreeQuartersFillKeepsEveryChunkReadable`, `TestRestoreOnFullDisksWaitsForWorkers`.
