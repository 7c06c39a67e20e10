# `min_snapshot` accepted the number of a lost correction

**Found by** an independent tester (a model) of the earlier regressions.

**Symptom.** After an accepted rollback or a fill, a query with the correction's number gave the replaced rows with status 200.

**Cause.** The gateway only compared numbers, and knew no lost ones.

**Fix.** The scheduler's welcome lists the lost ranges, which change only when the schedulers restart. `Router.Pin` refuses a number in one, and the gateway answers 410 `snapshot_expired`. That answer names the current snapshot, so a client that remembers the highest number fails once, and then continues.

**Cost.** None. A gateway of v0.4.0 ignores the list.

**Tests.** `TestAcceptedRollbackProtectsItsBackupAndRefusesItsBases`, `TestFillReturnsOnceTheGatewaysServeIt`.
