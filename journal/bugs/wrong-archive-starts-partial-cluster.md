# With a mistyped `--archive`, a new cluster served a part of a dataset

**Found by** an independent tester (a model) of the known issues.

**Symptom.** Empty schedulers started a new cluster while the former nodes were paused. New nodes joined, the regular job appended, and a gateway answered with 10 of 110 rows.

**Cause.** Only refused nodes showed that the credentials had served another cluster.

**Fix.** At the first submission, a scheduler writes the cluster's ID to `cluster-id` in its credentials directory. A first version polled for a published chunk, and missed a loss that followed within 250 ms. A cluster with another ID, which has no chunk and no backup, waits for a restore as it does for refused nodes.

Credentials that are copied anew from the output of `init` lack the file. While no former node runs, nothing then tells this from a first start.

A returning node first caused only a warning, because a node of the mistaken cluster would have stopped the right one in the same way. Cluster IDs are now UUIDs of version 7, which record their time, and the IDs of earlier releases count as older. A gateway, or a worker with a proof, of an older cluster stops the newer one: it refuses changes, and its gateways discard their snapshots. That ends with `recover`, a restore, or five silence timeouts after the last such node.

**Cost.** A new cluster on used credentials needs `init`, or the removal of that file.

**Tests.** `TestWrongArchiveStartsNoClusterWhileTheFormerNodesAreStopped`, `TestStatusNamesAClusterThatARefusedWorkerProves`, `TestReturningWorkerStopsAClusterThatAWrongArchiveHasStarted`, `TestOnlyAProvenNodeOfAnOlderClusterStopsOneInUse`, `TestGatewayDiscardsTheChunksOfAClusterThatReplacesAnOlderOne`.
