# A revert refilled the range of a later deletion

**Found by** an independent tester (a model) of the clients.

**Symptom.** After deletions of 0:100 and then 0:200, the revert of the first served 0:100 again.

**Cause.** A later change counted only for the chunks that it removed, not for the ranges that it left empty.

**Fix.** A revert also consults the deleted ranges. A deletion and its revert cancel out, as before.

**Cost.** Only the newest eight overlapping deletions are searched for their reverts. Beyond those, a revert may need `--force`.

**Tests.** `TestRevertKeepsALaterDeletionThatFoundItsRangeEmpty`.
