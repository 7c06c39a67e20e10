# A worker that joined before the restore was refused for good

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Not even a restart helped.

**Cause.** The first Welcome bound its directory.

**Fix.** A worker without files takes the ID of a restored cluster. It does not take that of an empty one.

**Cost.** None.

**Tests.** `TestWorkerWithoutChunksJoinsTheRestoredCluster`, `TestRestoredClusterWelcomesOnlyForeignNodesWithoutChunks`.
