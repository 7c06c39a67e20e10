# `pause rebalance` kept a worker above its capacity

**Found by** an independent tester (a model) of placement.

**Symptom.** A lowered capacity had no effect during the pause.

**Cause.** Only the balancer moves the excess, and the pause stopped all of it.

**Fix.** During the pause, the balancer runs for sources above their capacity, and their moves are not cancelled.

**Cost.** None.

**Tests.** `TestPausedRebalanceShedsOnlyTheReplicasAboveACapacity`.
