# A refused batch was mostly committed

**Found by** an independent tester (a model) of the schedulers.

**Symptom.** `SubmitChanges` failed with `invalid_argument` for an unknown enum value in its last change, after 2,836 of 3,000 were committed.

**Cause.** Each log entry was checked only when its turn came.

**Fix.** All entries are checked, for unknown values and for their size, before the first is proposed. Any error after a committed change is `unavailable`.

**Cost.** None.

**Test.** `TestRefusedBatchChangesNothing`.
