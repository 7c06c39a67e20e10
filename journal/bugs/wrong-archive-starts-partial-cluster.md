# With a mistyped `--archive`, a new cluster served a part of a dataset

**Found by** an independent tester (a model) of the known issues.

**Symptom.** Empty schedulers started a new cluster while the former nodes were paused. New nodes joined, the regular job appended, and a gateway answered with 10 of 110 rows.

**Cause.** Only refused nodes showed that the credentials had served another cluster.

**Fix.** A scheduler writes the ID of a cluster that is in use to `cluster-id` in its credentials directory. A cluster with another ID, which has no chunk and no backup, waits for a restore as it does for refused nodes.

**Cost.** A new cluster on used credentials needs `init`, or the removal of that file.

**Tests.** `TestWrongArchiveStartsNoClusterWhileTheFormerNodesAreStopped`.
