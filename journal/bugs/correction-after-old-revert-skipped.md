# A repeated import skipped a correction that followed a revert from before the upgrade

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** An in-place restore discarded a revert of 673dc45 and a later import of its range. Repeated in order, the import exited 0 and skipped the chunk.

**Cause.** Earlier releases stored no occurrences of deliberate changes, so the repeated revert counts as new.

**Fix.** A restore records that it discarded changes from before the upgrade. An import is then refused instead of skipping a discarded chunk whose range a deliberate change has altered. Exempting recognized repetitions failed: after a second restore, the revert is recognized with the late date of its first repetition.

**Still open.** The correction needs `--force`. Deriving occurrences from the replaced history was not tried; it would cover only the reverts that are still in it.

**Cost.** After such a restore, a new deliberate change also refuses the repeated import of its range.

**Test.** `TestImportAfterADeliberateChangeFromBeforeTheUpgradeIsNotSkipped`, `TestRepeatedImportIsSkippedForANewForcedChange`. `TestCorrectionAfterARevertFromBeforeTheUpgradeCanBeRepeated` is expected to fail.
