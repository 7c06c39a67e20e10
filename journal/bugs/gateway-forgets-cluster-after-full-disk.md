# A gateway whose disk was once full served a new, empty cluster

**Found by** an independent tester (a model) of the core.

**Symptom.** After a restart beside empty schedulers, it answered with 10 of 210 rows.

**Cause.** A failed write of the cluster ID was never repeated.

**Fix.** It is repeated each second until it succeeds.

**Cost.** None.

**Tests.** `TestFailedWriteOfTheClusterIDIsRepeated`.
