# A restore failed the checks of new chunks

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** `restore` failed, even with `--force`, after a change of a Parquet schema, and for a chunk that an earlier release had published unchecked.

**Cause.** Only a revert was exempt from the checks, although the chunks of a backup have been visible too.

**Fix.** A rollback counts as the revert of a reserved ID, which every node of v0.4.0 obeys, and `GetChange` hides. The leader first detects the formats that a backup of v0.1.0 lacks, because `Apply` fails a change if a later detection differs from the dataset's format.

**Cost.** One more ranged read for each such chunk.

**Tests.** `TestRollbackExemptsItsChunksFromTheChecksOfNewOnes`, `TestRollbackStatesTheDetectedFormats`.
