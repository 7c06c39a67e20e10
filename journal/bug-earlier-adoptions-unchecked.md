# Objects that earlier releases adopted were never checked

**Found by** a developer (a model), while fixing a related bug.

**Symptom.** Such a version counted as verified, even without an object.

**Cause.** Earlier releases stored an adoption like a download.

**Fix.** The raise to command version 3 schedules a background hash of each visible import that a worker with `--adopt` holds.

**Cost.** The leader reads those objects once, at 125 MB/s.

**Open.** A version without such a holder, as after the restore of an earlier backup, is missed. Covering it means reading the whole origin at every upgrade, even in a cluster that never migrated.

**Tests.** `TestUpgradeChecksTheVisibleObjectsOfAdoptingWorkers`. `TestUpgradeChecksAnAdoptedObjectWithoutAnAdoptingHolder` is expected to fail.
