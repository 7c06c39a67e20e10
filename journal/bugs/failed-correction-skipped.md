# The later of two failed imports skipped its correction

**Found by** an independent tester (a model) of the clients.

**Symptom.** An import and its correction failed or were cancelled, and were rerun in their order. The second skipped its chunk and exited 0.

**Cause.** A chunk that was submitted before was compared only by version IDs, and the first rerun had the higher one. That always permitted a skip.

**Fix.** After an aborted or skipped submission, a skip needs a version or deletion that has neither an earlier beginning nor an earlier aborted run. Otherwise the import is refused. No request that was skipped or refused is now applied.

**Cost.** Some imports that skipped a failed chunk are refused, as after a revert to older bytes.

**Open.** The correction should be applied: `TestFailedCorrectionFollowsTheRerunOfAnEarlierImport` is expected to fail. That was not tried. A tombstone does not show whether resubmitted bytes come from a rerun or a new command, and a wrong guess would undo the latter.

**Tests.** `TestRerunOfAnEarlierCommandSkipsNoFailedCorrection`, `TestFailedChunkIsSkippedForTheRerunOfALaterCommand`, `TestMoveThatACancelledChangeOutdatedIsNotSkippedForAnEarlierMove`.
