# A join never ended with fewer operators than the floor

**Found by** an independent tester (a model) of histories.

**Symptom.** After one of three operators had left, a new chunk stayed in parts, which kept their space.

**Cause.** `Apply` joined only at the floor of distinct operators.

**Fix.** From command version 5 on, it also joins once every operator with a worker that is not dead has a confirmed whole copy. The parts cannot have more operators then. The rule waits for the retention after a recovery, in which holders may only be absent. The collector scans the joins once in each silence timeout, because an operator's end need not touch a join's replicas.

**Cost.** If that operator returns, it downloads a whole copy, although it has kept its parts.

**Tests.** The simulator required the floor at each join, and now the floor or every remaining operator. `TestJoinEndsWithFewerOperatorsThanItsFloor`, `TestJoinBelowItsFloorWaitsForASuspectOperator`.
