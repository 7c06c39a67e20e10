# A restore submitted one change that never fitted

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** On workers with room for 4.9 chunks, the change stayed pending. With less capacity, the restore took steps and ended.

**Cause.** The choice between one change and steps summed free space that was smaller than a chunk.

**Fix.** Unless a worker has room for all restored chunks, its space is rounded down to a multiple of the largest.

**Cost.** With chunks of very different sizes, a nearly full fleet may take steps although one change would fit.

**Tests.** `TestRestoreCountsOnlyTheSpaceOfWholeChunks`.
