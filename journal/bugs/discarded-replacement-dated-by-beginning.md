# A discarded deletion could not be repeated after a put of the same outage

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A put and then a deletion or `--replace` of its range failed in one outage, and their reruns succeeded. After an in-place restore, the repeated deletion was refused. In the reverse order, the repeated put filled the deleted range.

**Cause.** The discarded deletion had the last version ID at its beginning, which preceded the put's commit.

**Fix.** If versions were issued between a replacement's beginning and its first commit, a tombstone stores the last ID at that commit. A repetition is dated by it.

**Test.** `TestDiscardedReplacementFollowsAnAdditionThatFailedInTheSameOutage`.
