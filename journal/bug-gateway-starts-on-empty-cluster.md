# A waiting gateway served the empty cluster

**Found by** an independent tester (a model) of the fixes of restores.

**Symptom.** It answered `unknown_dataset` until the restore.

**Cause.** Only its Hello was checked, and that preceded the first refused node.

**Fix.** The refusal of a node also ends the streams of gateways. Their next Welcome makes them discard the empty snapshot.

**Cost.** It still serves the empty cluster until that refusal: nothing else tells lost disks from a first start.

**Tests.** `TestEmptyClusterStopsAGatewayThatConnectedFirst`, `TestGatewayDiscardsTheSnapshotOfAClusterThatAwaitsARestore`, `TestNewGatewayNeverServesTheEmptyCluster`.
