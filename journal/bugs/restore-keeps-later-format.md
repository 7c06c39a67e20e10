# A restore kept the format of the chunks that it removed

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A JSON Lines dataset was created again with a Parquet chunk, and restored. It stayed a Parquet dataset, and refused the former job's appends.

**Cause.** A publication keeps the format of a dataset that has chunks, and the rollback did not return it.

**Fix.** The rollback sets the backup's format, unless `dataset set` has stated another for the same dataset.

**Cost.** That format then counts as stated.

**Tests.** `TestRollbackReturnsTheFormatOfTheBackup`.
