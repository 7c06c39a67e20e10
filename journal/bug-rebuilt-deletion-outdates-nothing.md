# A deletion that was once empty outdated no job in a rebuild

**Found by** a developer (a model), through `TestNoRerunUndoesALaterChange`, which failed after 6,880 histories in one run.

**Symptom.** A deletion found no chunk, and its dataset was re-created. Its rerun then removed a chunk, and the rerun of an earlier put filled the range again.

**Cause.** A rebuild dated the deletion by its empty first run, even when the rerun removed a chunk.

**Open.** Recording every run that removes a chunk passed 72,000 histories of the property test, but a rebuild then skipped a later chunk (`TestRebuildDatesADeletionByAFirstRunThatFoundNoChunk`). The deletion needs the last version ID at its first run.

**Test.** `TestFormerlyEmptyDeletionThatRemovesARebuiltChunkOutdatesEarlierJobs`.
