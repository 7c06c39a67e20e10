# A restore revived a revoked publisher

**Found by** an independent tester (a model) of the inherited list of known faults.

**Symptom.** It deleted a chunk.

**Cause.** The list came from the backup, and replaced the ones that workers and gateways had.

**Fix.** Nodes report the names that the restored state lacks. Before the restore ends, the leader revokes each that most gateways and operators know, and at least two, so that no volunteer can revoke an administrator. Publishers' calls wait until then.

**Cost.** A revoked administrator is accepted by empty schedulers until that point: they have nothing to tell it from another. Nodes of earlier releases do not vote.

**Tests.** `TestRestoreRecoversTheRevocationsThatMostNodesKnow`, `TestRevocationsOutlastARestoreInProgress`, `TestRevocationAfterTheBackupSurvivesTheLossOfAllSchedulerDisks`, `TestPublisherWaitsForTheEndOfARestore`.
