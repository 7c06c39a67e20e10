# A deletion that was once empty outdated no job in a rebuild

**Found by** a developer (a model), through `TestNoRerunUndoesALaterChange`, which failed in about one of 1,200 histories.

**Symptom.** A deletion found no chunk, and its dataset was re-created. Its rerun then removed a chunk, and the rerun of an earlier put filled the range again.

**Cause.** A rebuild did not record a deletion whose first run was empty, even when the rerun removed a chunk. It also took the empty run of another request for the same range, such as a forced one, as that first run.

**Fix.** Every deletion that removes a chunk is recorded. In a rebuild, it has the last version ID and the beginning of its own request's first run, so it outdates earlier jobs and no later one. Dating it by the rerun made a rebuild skip a later chunk (`TestRebuildDatesADeletionByAFirstRunThatFoundNoChunk`).

**Cost.** One or two more tombstones of 48 bytes for each distinct deletion request.

**Tests.** `TestFormerlyEmptyDeletionThatRemovesARebuiltChunkOutdatesEarlierJobs`, `TestNewDeletionInARebuildIsNotDatedByAnotherRequestOfItsRange`, `TestEveryRebuildDatesAFormerlyEmptyDeletionByItsFirstRun`, `TestRebuildOrdersADeletionAndAnImportByTheirBeginnings`.
