# A waiting gateway served the empty cluster

**Found by** an independent tester (a model) of the fixes of restores.

**Symptom.** It answered `unknown_dataset` until the restore.

**Cause.** Only its Hello was checked, and that preceded the first refused node.

**Fix.** The refusal of a node also ends the streams of gateways. Their next Welcome makes them discard the empty snapshot.

Before that refusal, nothing tells lost disks from a first start. But neither has anything to serve, so a gateway answers `not_ready` until an administrator creates a dataset. It stays ready meanwhile, because deployments wait for that first. A gateway of an earlier release gets no snapshot until the cluster has a dataset or a worker.

**Cost.** A new cluster gives 503 instead of an empty list of datasets. In a cluster that is rebuilt with the same CA, [leftover workers](empty-cluster-publishes-without-gateway.md) block backups and new gateways until the first chunk is published, which the error now says.

**Tests.** `TestEmptyClusterStopsAGatewayThatConnectedFirst`, `TestNewGatewayNeverServesTheEmptyCluster`, `TestGatewayAnswersNoQueryUntilTheClusterHasADataset`, `TestLeftoverWorkerBlocksARebuiltClusterOnlyUntilItsFirstChunk`.
