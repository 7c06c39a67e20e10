# Five ways in which a partitioned site got no usable extra replica

**Found by** an independent tester (a model) of the reads during partitions.

**Symptom.** Chunks stayed unreadable at gateways beyond a failed link, although a worker within their reach had space.

| cause | fix | test |
| --- | --- | --- |
| A correction inherited the extra replicas, and placed them anywhere. After three corrections, unreachable extras had reached their limit. | It inherits only those that its read load needs. | `TestPartitionedGatewayGetsAReplicaAfterEachCorrection` |
| Retired copies on unreachable workers were listed as the extras, up to the same limit. | Only a copy within reach is listed. | `TestOnlyAReachableRetiredCopyBecomesTheExtraReplicaOfAPartition` |
| One gateway that reached no worker excluded every worker for its whole site, a regression of 69552d8. | Without another destination, the replica goes to a worker that serves a gateway of the site, or else to one at the site. | `TestIsolatedGatewayBlocksNoExtraReplicaOfItsSite`, `TestIsolatedGatewayBlocksNoExtraReplicaOfASiteWithoutServedReads` |
| A chunk that two sites lacked waited for a download slot at one of them first. | A site with a free slot goes first. | `TestSlowPartitionedSiteDelaysNoExtraReplicaOfAnother` |
| A drain retired an extra replica before it was replaced, so those reads failed for one download. | It waits for the replacement, if a worker within reach can hold one. | `TestDrainKeepsAPartitionsReplicaUntilItsReplacementIsListed` |

**Cost.** Such a drain takes longer. After a correction, reads beyond the link fail for one download, unless a replica of the floor is within reach. An inherited extra sometimes avoided that. Restricting inherited extras to reachable workers was rejected: they would wait for those few workers in the queue of corrections.
