# A pending correction blocked the repair of a restored object

**Found by** an independent tester (a model) of publishing.

**Symptom.** The backup had a pending correction of a chunk whose object was damaged. `chunk put` of the original bytes was unavailable, and the restore never ended.

**Cause.** The put was resolved against the head, which was the pending version.

**Fix.** It is resolved against the visible version, and the pending change then removes the repaired one. That keeps the age of the damaged version, so it outdates no rerun of the correction.

**Cost.** A put during a restore scans the pending changes.

**Test.** `TestRestoreAdmitsTheRepairOfAChunkWithAPendingCorrection`.
