# A restore published chunks below their floor beside surplus copies

**Found by** an independent tester (a model) of the planner.

**Symptom.** Some chunks were deleted after the backup, and the others got more replicas. The first restored snapshot had chunks with one copy or none.

**Cause.** Only copies of versions outside the catalog could be reclaimed.

**Fix.** A restore may reclaim every retired copy, after the same retention and in the same order. A visible version keeps its floor. Which copies are listed is balanced even while rebalancing is paused, or the free space could end up on too few workers.

**Cost.** None beyond [the retention](restore-on-full-disks-misses-floors.md).

**Test.** `TestRestoreReclaimsSurplusCopiesOfVisibleVersions`.
