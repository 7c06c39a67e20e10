# A released leader ignored the cluster ID

**Found by** an independent tester (a model) of the clients.

**Symptom.** `change cancel` with another cluster's `--cluster-id` succeeded.

**Cause.** Earlier releases do not know the field.

**Fix.** With a stated cluster ID, the client reads the change first, and refuses an answer without one. That costs one call.

**Test.** `TestChangeIsNotCancelledOnASchedulerThatIgnoresTheClusterID`.
