# A revoked administrator could act after an inconclusive vote

**Found by** a developer (a model), by reading.

**Symptom.** If the nodes' vote on revocations was tied or had too few witnesses, every administrator could change the cluster from the inventories until the restore ended. The same held while a restore had no worker.

**Cause.** The leader treated the end of the vote as its success. Only the end of the restore recorded that it was inconclusive.

**Fix.** The leader applies that restriction during the restore too. Calls are delayed no longer than before.

**Cost.** In those cases, only the administrator of `init` can change the cluster during the restore, as after it.

**Tests.** `TestInconclusiveVoteRestrictsAdministratorsUntilTheRestoreEnds`, `TestRestoreWithoutWorkersRestrictsAdministrators`.
