# A restore kept the format of the chunks that it removed

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A JSON Lines dataset was created again with a Parquet chunk, and restored. It stayed a Parquet dataset, and refused the former job's appends.

**Cause.** A publication keeps the format of a dataset that has chunks, and the rollback did not return it.

**Fix.** The rollback sets the backup's format, unless another is stated for the same dataset, and the rollback does not remove its last chunk.

Another tester found two faults of that fix. A dataset without chunks took the format of the lowest restored chunk, so the rollback now also sets the format if the backup's chunks have several. And a revert or cancellation of the restore kept the backup's format. If it leaves no chunk of that format, the leader now sets the most frequent format of the chunks.

**Cost.** That format then counts as stated. The former format is not stored, so undoing a restore infers it in a second commit. It stays the backup's if a chunk still has that, if no chunk remains, or if the leader fails between the commits. `dataset set --format` corrects it.

**Tests.** `TestRollbackReturnsTheFormatOfTheBackup`, `TestRollbackDoesNotTakeTheFormatOfItsLowestChunk`, `TestUndoingARestoreReturnsTheFormat`.
