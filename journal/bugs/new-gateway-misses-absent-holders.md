# A gateway that started after a recovery could not find absent holders

- **Symptom:** Reads failed with "it has no listed replica", although the gateway could reach the holders. They had not reached the recovered schedulers.
- **Cause:** Only a gateway's own snapshot of the earlier epoch knew those workers. The archive had their names, but no address and no placement.
- **Fix:** The roster archives each worker's address and operator. Within the retention of a recovery, the welcome names the workers without an inventory. The gateway requests each one's inventory once, and a read without another candidate waits for those requests, within its retry period.
- **Trust:** The inventory is the worker's claim, as it is for the schedulers. Reads are proven, and the operator comes from the archive. Only versions of an earlier epoch are kept, [within a limit](false-inventories-hide-absent-holders.md).
- **Workers of v0.3.0** have no inventory endpoint, so a tester (a model) showed that a new gateway still missed them. One that refuses the path is now tried last for each version below its floor. Such a read can take many attempts, and would otherwise fail.
- **Tests:** `TestGatewayThatStartsAfterARecoveryReadsFromAHolderThatMissedIt`, `TestReadWaitsForTheInventoriesOfAbsentWorkers`, `TestAbsentWorkerWithoutAnInventoryIsTriedForAVersionBelowItsFloor`, `TestNewGatewayReadsFromAReleasedHolderThatMissedARecovery`.

These were rejected without being built:

| option | why not |
| --- | --- |
| archive the placement | Repairs would write to the archive, and its copy would lag during an outage. |
| store the gateway's last snapshot | A new gateway has none. |
| let the leader request the inventories | A partition usually fails both directions. |
| try every absent worker for each read | With 1,000 absent workers, a read takes about 250 attempts, or 1,000 if they are down. |
