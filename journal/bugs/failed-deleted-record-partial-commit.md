# A changed manifest passed its validation and was partly committed

**Found by** an independent tester (a model) of the order of reruns.

**Symptom.** A correction failed, its range was deleted once, and another manifest listed the record. The dry run skipped it, but the submission refused it after committing other records.

**Cause.** `mayRetryAfterDeletion` used the new manifest's beginning, which follows the deletion. The validation has no beginning.

**Fix.** For a chunk that was submitted before, the beginning counts only if it lies between two deletions.

**Cost.** The import now reports the record as skipped and exits 0, as the unchanged manifest does.

**Test.** `TestDryRunAgreesWithTheSubmissionOfAFailedChunkAfterADeletion`.
