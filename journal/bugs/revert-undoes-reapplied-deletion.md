# A revert undid a deletion that had been applied again

**Found by** an independent tester (a model) of publishing.

**Symptom.** A wider deletion was reverted, and so was that revert. The revert of an earlier, narrower deletion then refilled its range.

**Cause.** A deletion counted as reverted even if its revert had been reverted.

**Fix.** The check follows the chain of reverts.

**Cost.** None.

**Test.** `TestRevertKeepsAWiderDeletionThatWasAppliedAgain`.
