# An earlier move or failed change undid a forced addition of the current chunk

**Found by** a model that read the code, and shown by tests of the state machine.

**Symptom.** A forced change named the current chunk. The rerun of an earlier command replaced it, if that command's change had failed, or if it moved bytes that had been moved or had returned before.

**Cause.** `precedesConfirmation` exempted every chunk whose bytes had a tombstone.

**Fix.** It exempts only a chunk that may have been published, as in a rebuild. For a move, the URL and format must have been too.

**Cost.** If a job forces the current chunk and then corrects it, and the correction fails, its retry must force both. That already held after an outage.

**Tests.** `TestForcedAdditionOfAMovedChunkOutdatesAnEarlierMove`, `TestForcedAdditionOfTheCurrentChunkOutdatesAnEarlierFailedChange`.
