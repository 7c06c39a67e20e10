# A recovery started a finished migration again

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After `migration finish` and the loss of the scheduler disks, an import that was not yet visible waited for adoptions without end.

**Cause.** The first registration of an adopting worker starts a migration in a cluster without visible chunks. The archive has no worker records, so every registration was a first one.

**Fix.** That rule is in `Apply`. The leader ends a migration that a cycle has started only for workers that the archived roster already names. Registering them as not adopting was rejected, because the objects of their copies would go unchecked.

**Limit.** If the leader stops between those two commits, `migration finish` must be repeated. One commit needs a new command version, and the next leader cannot tell that migration from one that is meant. `TestRecoveryStartsNoFinishedMigrationIfItsLeaderStops` is expected to fail.

**Test.** `TestRecoveryStartsNoFinishedMigration`.
