# Objects that earlier releases adopted were never checked

**Found by** a developer (a model), while fixing a related bug.

**Symptom.** Such a version counted as verified, even without an object.

**Cause.** Earlier releases stored an adoption like a download.

**Fix.** The raise to command version 3 schedules a background hash of each version that has a copy. A first fix covered only those that a worker with `--adopt` held, and missed the rest, including every version of a restored earlier backup, as an independent tester (a model) showed. These checks have their own queue, so that an object that a worker finds wrong does not wait behind them.

**Cost.** The leader reads every object once, at 125 MB/s, even in a cluster that never migrated: 9 days for 100 TB.

**Tests.** `TestUpgradeChecksTheVisibleObjectsOfAdoptingWorkers`, `TestUpgradeChecksAnAdoptedObjectWithoutAnAdoptingHolder`, `TestSuspectObjectDoesNotQueueBehindTheChecksOfAnUpgrade`, `TestRestoreOfAnEarlierBackupChecksItsObjects`.
