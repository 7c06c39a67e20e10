# A revert to a Parquet chunk of b376605 failed

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** b376605 published a file with a null key. After the upgrade and a correction, the revert failed with "1 keys are null".

**Cause.** Only a version that was no longer pending was exempt from the newer checks of the footer.

**Fix.** A revert's versions are exempt too, on workers and in the leader's check.

**Cost.** None.

**Tests.** `TestOnlyARevertIsOrderedAsPublished`.
