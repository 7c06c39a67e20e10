# Step 3 of a restore never ended with released nodes

**Found by** an independent tester (a model) of backup and restore.

**Symptom.** After an inconclusive vote, `status` said that a restore was waiting until `resume deletions`. That command admitted publishers before the discarded changes were repeated.

**Cause.** Unknown revocations were reported as the restore's waiting reason.

**Fix.** They have their own field, `revocations_unknown`, and their own warning.

**Cost.** None.

**Test.** `TestResumeDuringARestoreConfirmsNoRevocations`.
