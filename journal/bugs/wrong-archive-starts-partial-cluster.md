# With a mistyped `--archive`, a new cluster served a part of a dataset

**Found by** an independent tester (a model) of the known issues.

**Symptom.** Empty schedulers started a new cluster while the former nodes were paused. New nodes joined, the regular job appended, and a gateway answered with 10 of 110 rows.

**Cause.** Only refused nodes showed that the credentials had served another cluster.

**Fix.** At the first submission, a scheduler writes the cluster's ID to `cluster-id` in its credentials directory. A first version polled for a published chunk, and missed a loss that followed within 250 ms. A cluster with another ID, which has no chunk and no backup, waits for a restore as it does for refused nodes.

Credentials that are copied anew from the output of `init` lack the file. While no former node runs, nothing then tells this from a first start. Once a former worker returns with a proof of its cluster, `status` warns.

**Tried and failed.** Cluster IDs were ordered by their time, and a gateway or a proven worker of an older cluster stopped the newer one until `recover`. An independent tester (a model) of that fix showed two regressions, so it was undone:

- One volunteer of an abandoned trial failed every query of the healthy cluster that followed it, and `recover` then cancelled that cluster's pending changes.
- `recover` on empty schedulers accepted the older cluster's loss, and so disabled the guard of `cluster-id`.

A returning node proves only that an older cluster existed, not which of the two the operator intends. Counting only gateways, or a majority of old workers, would still let a forgotten trial stop production.

**Narrowed.** Only an act that a restart does not repeat tells the two starts apart. A flag stays in the unit file, and a required command breaks every documented first start. `init` is such an act, and every release's CA records its time. So a cluster that starts over 30 days later, without `cluster-id`, waits as if that file named another (`TestLateFirstStartNeedsADeclaration`). Within those days the two starts still have equal inputs.

**Cost.** A new cluster on used credentials needs `init`, or its own ID in that file. So does a first start over 30 days after `init`.

**Tests.** `TestWrongArchiveStartsNoClusterWhileTheFormerNodesAreStopped`, `TestStatusNamesAClusterThatARefusedWorkerProves`, `TestNodeOfAnEarlierClusterStopsNoClusterInUse`, `TestWaiverKeepsTheGuardAgainstAWrongArchive`. `TestReturningWorkerStopsAClusterThatAWrongArchiveHasStarted` shows what remains.
