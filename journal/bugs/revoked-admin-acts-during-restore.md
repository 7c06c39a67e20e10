# A revoked administrator changed the restored cluster

**Found by** an independent tester (a model) of the fixes of restores.

**Symptom.** It revoked a gateway for good, during the restore or before it.

**Cause.** The vote on revocations followed the inventories, and the empty cluster's revocations outlast the restore, in the file origin too.

**Fix.** The vote runs from the first cycle, and administrators' changes wait for it. Schedulers that await a restore refuse revocations.

Without that vote, only the administrator of `init` may act, and only it may restore into an empty cluster. The restore needs that directory anyway.

**Cost.** Such a call can wait six heartbeat intervals.

**What no rule can fix.** If that administrator itself was revoked, schedulers with empty disks, an earlier backup and no witness have the same inputs as if it was not, and then they must accept it. If the backup has its revocation, the other administrators take its place, with the same argument.

**Tests.** `TestRevocationsAreRecoveredBeforeTheInventories`, `TestEmptySchedulersDoNotPassForTheLostCluster`, `TestOnlyTheFirstAdministratorActsWithoutWitnesses`. `TestRevokedAdministratorIsRefusedWithoutWitnesses` is the remaining case, and is expected to fail.
