# A restore kept the format of the chunks that it removed

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A JSON Lines dataset was created again with a Parquet chunk, and restored. It stayed a Parquet dataset, and refused the former job's appends.

**Cause.** A publication keeps the format of a dataset that has chunks, and the rollback did not return it.

**Failed attempt.** The rollback stated the backup's format at its submission, and a revert or cancellation guessed the former one. Two more testers showed that a failed or partial restore kept the backup's format, and that a restore overrode `dataset set --format`.

**Fix.** A stated format stays, like every setting. Any other follows the publication of a restore or revert, from command version 5 on: if that fills an empty dataset or removes a chunk of its format, and no visible chunk then has the format, the dataset takes the most frequent one. A restore that does not become visible changes nothing.

**Cost.** A dataset that was created again with another `--format` keeps that, until `dataset set --format`. While a scheduler of v0.4.0 remains, the format stays as in that release.

**Tests.** `TestRollbackReturnsTheFormatOfTheBackup`, `TestRollbackDoesNotTakeTheFormatOfItsLowestChunk`, `TestRollbackThatPublishesNoChunkKeepsTheFormat`, `TestRollbackAndItsRevertKeepAStatedFormat`, `TestUndoingARestoreReturnsTheFormat`.
