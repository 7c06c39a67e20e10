# A forced put of former bytes blocks a changed manifest

**Found by** an independent tester (a model) of the order of reruns.

**Symptom.** A record fails, and `put --force` restores former bytes of its range. A changed manifest with the record is refused instead of skipping it. This is a regression of ec27ef4.

**Cause.** `hasCommandAfterSubmission` compares the forced put's commit with the new manifest's beginning. The put's own beginning is not stored, because its upload key has that of the first put of those bytes.

**Attempt, undone.** Counting every deliberate version as later passes the test. But a forced put that began before the failed correction then makes the import skip that correction and succeed, which is the loss that ec27ef4 fixed. A fix needs a stored beginning for each forced put.

**Status.** Open: the refusal names the record, and leaving that out ends it.

**Test.** `TestFailedChunkIsSkippedForALaterForcedPutOfFormerBytes` is expected to fail. `TestFailedChunkIsNotSkippedForAnEarlierForcedPutOfFormerBytes` fails with the attempt.
