# A repeated `chunk put` kept the damaged object

**Found by** an independent tester (a model) of publishing.

**Symptom.** The client found the damage, uploaded a correct object, printed "changes nothing" and exited 0.

**Cause.** The leader replaced an object without a base only if it had found it wrong itself.

**Fix.** If the visible chunk has the same bytes at another URL, the client reads that object. If it is missing or wrong, the request names the version as `damaged_version`, which the resolver treats like its own finding. A fresh base would have worked too, but would stamp the keys, and so give a rerun an ID that undoes a revert.

Another tester found two faults of that fix. A rerun failed while the other object's origin was unavailable; a failed read is now a warning. The retry of a pending repair was in conflict with it; a dry run that is in conflict is now repeated with `damaged_version`.

**Cost.** Such a put reads the other object once, and repairs nothing if it cannot.

**Tests.** `TestRepeatedPutRepairsAnObjectThatNoSchedulerHasRead`, `TestRepairOfADamagedVersionNeedsNoBaseAndStampsNothing`, `TestRerunSucceedsWhileAMovedObjectIsUnreadable`, `TestRerunOfARepairJoinsItsPendingChange`.
