# A restore's repair blocked the revert of a correction

**Found by** an independent tester (a model) of the order of reruns.

**Symptom.** A restore repaired a chunk under a pending correction. The revert of the correction was refused.

**Cause.** The repair has the higher change ID, although it was published first.

**Fix.** A repair with a lower snapshot number is no later change.

**Test.** `TestRepairUnderAPendingCorrectionPermitsItsRevert`.
