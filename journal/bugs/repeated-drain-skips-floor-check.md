# The drain of an unreachable worker could end too early

**Found by** an independent tester (a model) of the placement's fixes, by reading.

**Symptom.** A worker had been unreachable since a recovery. After `worker leave --cancel`, a later leave ended although one of its chunks had lost its floor. A leave also ended while the worker held a retired part of such a chunk.

**Cause.** `was_reconciled`, which [ends that drain](drain-of-dead-worker-after-recovery.md), outlasted it. The floor check ignored retired parts.

**Fix.** The cancellation of a drain clears the flag, and a retired part counts as its chunk.

**Cost.** After a recovery, a stopped worker that is undrained and drained again while dead waits for its return or its removal.

**Tests.** `TestRepeatedDrainOfAnUnreachableWorkerChecksTheFloorAgain`, `TestRetiredPartLacksItsFloorWhileItsChunkDoes`.
