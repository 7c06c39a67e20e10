# A gateway stayed bound to the empty cluster

**Found by** an independent tester (a model) of the inherited list of known faults.

**Symptom.** It was ready, and answered 404 for every dataset, also after the restore.

**Cause.** Its first snapshot bound it for the life of the process, and it stored no cluster ID.

**Fix.** A gateway stores the ID once it has served a chunk. Empty schedulers start no gateway while they refuse nodes of another cluster. A restored cluster welcomes any node without chunks, and the gateway then starts again from no snapshot.

**Cost.** A deliberately rebuilt cluster needs its gateways' directories emptied, like its workers'.

**Tests.** `TestGatewayOfAnEmptyClusterJoinsTheRestoredOne`, `TestEmptyClusterStartsNoGatewayWhileNodesAwaitARestore`, `TestEmptySchedulersDoNotPassForTheLostCluster`.
