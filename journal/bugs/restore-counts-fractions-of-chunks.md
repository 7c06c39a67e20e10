# A restore submitted one change that never fitted

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** On workers with room for 4.9 chunks, the change stayed pending. With less capacity, the restore took steps and ended.

**Cause.** The choice between one change and steps summed free space that was smaller than a chunk.

**Fix.** Unless a worker has room for all restored chunks, its space is rounded down to a multiple of the largest, plus the smaller chunks that fit in the rest. Without that addition, another tester (a model) saw a fleet that was 38% full take 21 steps where one change fitted. With it for every worker, a third saw the bug again, so the small chunks count only as often as their floor.

**Tests.** `TestRestoreCountsOnlyTheSpaceOfWholeChunks`, `TestSmallChunksUseTheSpaceThatTheLargestLeaves`.
