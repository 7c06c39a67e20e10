# A site's extra replica went to an unreachable worker

**Found by** an independent tester (a model) of the planner.

**Symptom.** Gateways with `--site` lost most workers, some at their own site. A quarter of the chunks got one extra replica, on an unreachable worker, and stayed unreadable.

**Cause.** Only gateways without a site restricted the destination, or got a further extra replica. A site's own workers were assumed to be reachable.

**Fix.** Both rules apply to sites too, and the destination is preferably at the site.

**Cost.** Up to a floor of extra replicas for each such chunk, instead of one. [That bound](unreachable-majority-fails-reads.md) stays a known issue.

**Tests.** `TestExtraReplicaForASiteIsReachableAndTemporary`. `TestTwoPartitionedSitesGetOneExtraReplicaEach` checks that sites do not raise each other's counts.
