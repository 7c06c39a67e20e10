# A site without space blocked the extra replicas of other sites

**Found by** an independent tester (a model) of the clients, as a regression of [an earlier fix](site-extra-is-unreachable.md).

**Symptom.** The gateways of two sites reached only their own site's workers, and those of one site were full. The other site got no extra replica, and its reads kept failing.

**Cause.** The request was always restricted to the last unserved partition, even if none of its reachable workers could hold the replica.

**Fix.** It is restricted to a partition that has a destination, preferably one without failures.

**Cost.** Up to two more feasibility checks for each partition, while several are cut off from a chunk.

**Test.** `TestPartitionedSiteWithoutSpaceBlocksNoExtraReplicaOfAnother`.
