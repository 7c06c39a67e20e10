# A rebuild skipped the chunks that followed a deletion of an empty range

**Found by** an independent tester (a model) of the clients.

**Symptom.** An import of the rebuild skipped a current chunk, and exited 0.

**Cause.** The first run of the deletion had made no change, so its rerun counted as a new deletion.

**Fix.** In a rebuild, that rerun records no deleted range, like its first run, even if a forced run has deleted chunks since.

**Test.** `TestRebuildDatesADeletionByAFirstRunThatFoundNoChunk`, `TestRebuildDatesADeletionByItsEmptyFirstRunDespiteAForcedOne`.
