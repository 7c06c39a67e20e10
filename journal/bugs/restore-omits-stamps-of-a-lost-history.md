# A restore after a rollback returned the chunks without their stamps

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After an accepted rollback and a restore of the protected backup, the unchanged rerun of an append brought back rows that the lost history had deleted.

**Cause.** A restore stamped keys with equal contents only if the dataset had been created again.

**Fix.** It also stamps the keys whose stamp in the backup is a lost number, unless they have a later one. That includes a chunk that the lost history replaced and put back.

**Test.** `TestRollbackReturnsTheStampsOfALostHistory`.
