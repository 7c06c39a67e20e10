# A recovery started a finished migration again

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After `migration finish` and the loss of the scheduler disks, an import that was not yet visible waited for adoptions without end.

**Cause.** The first registration of an adopting worker starts a migration in a cluster without visible chunks. The archive has no worker records, so every registration was a first one.

**Fix.** That rule is in `Apply`. The leader ends a migration that a cycle has started only for workers that the archived roster already names. Registering them as not adopting was rejected, because the objects of their copies would go unchecked.

**Second fix.** If the leader stopped between those two commits, the migration stayed. From command version 6 on, the registration of such a worker starts none, and the second commit is gone (`TestRecoveryStartsNoFinishedMigrationIfItsLeaderStops`).

**Test.** `TestRecoveryStartsNoFinishedMigration`.
