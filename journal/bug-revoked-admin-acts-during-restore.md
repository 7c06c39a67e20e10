# A revoked administrator changed the restored cluster

**Found by** an independent tester (a model) of the fixes of restores.

**Symptom.** It revoked a gateway for good, during the restore or before it.

**Cause.** The vote on revocations followed the inventories, and the empty cluster's revocations outlast the restore, in the file origin too.

**Fix.** The vote runs from the first cycle, and administrators' changes wait for it. Schedulers that await a restore refuse revocations.

**Cost.** Such a call can wait six heartbeat intervals. Without witnesses, nothing tells a revoked administrator from another.

**Tests.** `TestRevocationsAreRecoveredBeforeTheInventories`, `TestEmptySchedulersDoNotPassForTheLostCluster`, `TestRevokedAdministratorIsRefusedWithoutWitnesses`.
