# The upgrade adopted the state of two diverged followers

**Found by** an independent tester (a model) of the consensus fixes.

**Symptom.** Both followers had diverged under 673dc45. Once upgraded they confirmed each other, and two served changes were lost with the leader's turn.

**Cause.** A released leader sends no digest, and an idle one proposes no cycle that could contradict a follower.

**Fix.** Both releases send a checkpoint on request. An upgraded follower loads it, and looks for its digest among its own from the same period. It serves only after that comparison, and repeats it while the leader is older. A follower that differs stores the result, and sends no digest until it matches that leader, so two such followers never outvote it. A diverged scheduler also hands Raft's role to a recovering one, which would otherwise wait for an entry forever.

Gateways' checksums were not used: released gateways send none, and they are upgraded after the schedulers.

**Cost.** Only during the upgrade: a follower briefly holds a second state, and spends at most 5% of its time on comparisons.

**Limit.** If a diverged follower is elected before its comparison, the loss is that of 673dc45 without any upgrade.

**Tests.** `TestFollowersThatDifferFromAnIdleOlderLeaderStopServing`, `TestFollowersThatDifferedFromAnOlderLeaderNeverOutvoteIt`, `TestFollowersOfABusyOlderLeaderKeepServing`.
