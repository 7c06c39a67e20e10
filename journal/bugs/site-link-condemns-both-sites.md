# A failed link between two sites made the workers of both dead

**Found by** an independent tester (a model) of the core.

**Symptom.** Two of four sites lost only each other. Six of 12 workers became dead, their copies filled the other disks, and no correction found space.

**Cause.** A tenth of the gateways could make any number of workers silent. A gateway's test of its own network does not prevent that: it passes at 75% reachability, and its sample of nine passes for about a quarter of the gateways at 40%.

**Fix.** The leader counts the reported workers that pass a scheduler's probe. Above a twentieth of the fleet, and above one, it takes the gateways' network for the cause, and only a majority of the gateways makes a worker silent. `status` names each such worker.

Always requiring a majority was rejected: reads stay within a site, so a worker that admits only schedulers would count toward floors for ever.

During such a partition, a chunk whose holders are all beyond the failed link gets an extra replica at each site that fails to read it. Copying the unread ones too would fill the disks again.

**Cost.** Its reads fail explicitly until that download ends, or while the space for extra replicas is full. A link that separates at most a twentieth of the fleet still causes repairs.

**Tests.** `TestPartitionOfAMinorityOfGatewaysLeavesWorkersAlive`, `TestChunkBeyondAFailedSiteLinkGetsAnExtraReplicaUntilTheLinkReturns`. Gateways without a site needed [another fix](no-replica-for-gateways-without-site.md).
