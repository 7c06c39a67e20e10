# A put that an earlier release cancelled undid a confirmation

**Found by** an independent tester (a model) of the order of reruns.

**Symptom.** A put was cancelled under 673dc45. After the upgrade, `put --force` confirmed the current chunk, and the first put's rerun replaced it.

**Cause.** `precedesConfirmation` took a tombstone without a sequence for a rebuild. An earlier release may also have recorded no beginning.

**Fix.** Such a tombstone counts as unpublished if its change was aborted, and every confirmation follows it.

**Cost.** Such a rerun needs `--force`.

**Test.** `TestConfirmationOutdatesAChangeThatFailedBeforeTheUpgrade`, `TestConfirmationOutdatesAFailureWithoutABeginningFromBeforeTheUpgrade`.
