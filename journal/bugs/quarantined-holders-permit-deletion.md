# Quarantined holders permitted the deletion of an unreadable copy

**Found by** a model's reading of the code, and confirmed in the worker's test.

**Symptom.** A worker deleted a copy that might have recovered, although the other copies were on failed disks or forging workers.

**Cause.** It counted every alive holder toward the floor.

**Fix.** Quarantined holders do not count.

**Cost.** The file keeps its space until their copies are replaced.

**Test.** `TestUnreadableCopyIsDeletedOnlyAtItsFloor`.
