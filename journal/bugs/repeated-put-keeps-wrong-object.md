# A repeated `chunk put` kept the damaged object

**Found by** an independent tester (a model) of publishing.

**Symptom.** The client found the damage, uploaded a correct object, printed "changes nothing" and exited 0.

**Cause.** The leader replaced an object without a base only if it had found it wrong itself.

**Fix.** If the visible chunk has the same bytes at another URL, the client reads that object. If it is missing or wrong, the request names the version as `damaged_version`, which the resolver treats like its own finding. A fresh base would have worked too, but would stamp the keys, and so give a rerun an ID that undoes a revert.

**Cost.** Such a put reads the other object once, and fails if it cannot.

**Tests.** `TestRepeatedPutRepairsAnObjectThatNoSchedulerHasRead`, `TestRepairOfADamagedVersionNeedsNoBaseAndStampsNothing`.
