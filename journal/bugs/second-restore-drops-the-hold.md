# A second restore published a cancelled change

**Found by** an independent tester (a model) of the restore fixes.

**Symptom.** A held change failed because its object was missing. The restore was repeated, and published it before its cancellation could be repeated.

**Cause.** Any ended status in the replaced state counted as proof that the change had not been cancelled.

**Fix.** If the change precedes an earlier restore, only a visible status counts. The dependents of a held change are held too, so that releasing one releases all that it waits for.

**Cost.** After two in-place restores, a change that failed in between also waits for `resume deletions`.

**Tests.** `TestSecondRestoreHoldsAChangeThatEndedWhileItWasHeld`, `TestSecondRestoreHoldsAFailedChangeAndItsPublishedSuccessor`.
