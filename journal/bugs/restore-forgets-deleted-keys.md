# The restore of a deleted dataset forgot its deleted keys

**Found by** an independent tester (a model) of histories.

**Symptom.** After `dataset delete` and `restore`, the rerun of an append brought back rows that were deleted before the backup.

**Cause.** The dataset was created again without stamps, and the rollback stamped only the keys that it wrote.

**Fix.** If the dataset is not the backup's own, the rollback also requests the empty keys that have a stamp only in the backup.

**Tests.** `TestRollbackOfADeletedDatasetKeepsTheStampsOfEmptyKeys`.
