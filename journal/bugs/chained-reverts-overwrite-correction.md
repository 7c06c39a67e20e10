# Several reverts in a row overwrote a correction

**Found by** an independent tester (a model) of publishing.

**Symptom.** X changed two chunks, another publisher corrected one, and Y changed the other. The revert of X, based on that of Y as the manual said, overwrote the correction.

**Cause.** The first revert's snapshot exceeds every earlier stamp, so the procedure equalled `--force`.

**Fix.** `change revert X --after R` accepts the stamps of R and of the change that R reverted. Stamps alone would not suffice: if X, a correction and Y wrote the same chunk, only the newest stamp remains. So the leader also reads the history between X and R, and any other change of the keys is a conflict. It goes by IDs, because a checkpoint does not keep the order between unchanged requests and other changes.

**Cost.** That read is limited to 65,536 changes. The keys of those changes were at first [inexact](chained-revert-undoes-deletion.md).

**Tests.** `TestSeveralRevertsKeepOtherChanges`, `TestJobsThatFollowTheAdviceLoseNoUpdate`.
