# A join at a floor of 1 needed the origin

**Found by** an independent tester (a model) of the core.

**Symptom.** While the origin was down, the join never ended, although every part was on a running worker.

**Cause.** A joiner read parts only from other workers, and was itself the only holder of some.

**Fix.** A part without another holder is read from the worker's own copy.

**Cost.** That read is charged to the budget like a download.

**Tests.** `TestJoinReadsTheWorkersOwnPart`.
