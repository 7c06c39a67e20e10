# A repetition in order was refused if its chunk had moved before the backup

**Found by** a developer (a model), with random changes that were repeated after an in-place restore. It was shown in unit tests only.

**Symptom.** Step 4 of the restore refused a discarded change, although no later one had altered its keys.

**Cause.** A version was dated only by its bytes. If the backup had their tombstone, a repeated move counted as new, and a version of the backup was dated by the later return of its bytes.

**Fix.** Such a move is dated by its URL and format, and no version is dated after its own ID.

**Tests.** `TestDiscardedChangesOfAChunkThatMovedBeforeTheBackupCanBeRepeated`, `TestDiscardedMoveFollowsTheRepeatedReturnOfItsChunk`, `TestDiscardedDeletionFollowsTheRepeatedReturnOfAURL`.
