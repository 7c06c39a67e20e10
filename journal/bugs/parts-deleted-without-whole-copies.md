# Retired parts were deleted although no whole copy was left

**Found by** an independent tester (a model) of the core.

**Symptom.** After a join, the origin and the holders of the whole copies stopped. Reads used the retired parts until the retention ended, and then failed, because those were deleted.

**Cause.** A retired part is a replaced version, so its deletion ignored the floor of its visible chunk.

**Fix.** The leader neither expires nor drops such parts while the whole copies lack their floor. `Apply` is unchanged.

**Failed attempt.** Without a further condition, a simulated fleet with full disks kept them forever, although the repair may need their space. So they go if no worker has space for the repair, and a whole copy serves the chunk. A further exception for incomplete parts [deleted a chunk's only copy](outage-deletes-only-parts.md).

**Cost.** Disk space until the repair ends. That repair does not read retired parts, so with no whole copy left it needs the origin.

**Tests.** `TestRetiredPartsStayUntilTheWholeCopiesHaveTheirFloor`.
