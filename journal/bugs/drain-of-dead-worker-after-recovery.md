# After any recovery, the drain of a dead worker never ended

**Found by** an independent tester (a model) of the core.

**Symptom.** `node list` showed one replica of 0 B forever, and `worker leave` on an unreachable worker did not return.

**Cause.** The rule of [an earlier fix](worker-with-only-copy-shows-drained.md) trusted a dead worker's records only in epoch 0, because its death erases the fact that it was reconciled.

**Fix.** `WorkerStatus.was_reconciled` keeps that fact until the next recovery.

**Cost.** One field of command version 5. While a scheduler of v0.4.0 remains, such a drain waits for the worker's return.

**Second fix.** A worker that has been unreachable since the last recovery has no recorded inventory, so its drain did not end while it ran. Its reports do name its copies. The leader now sets `was_reconciled` once each visible one has its floor elsewhere, and no snapshot from before the recovery is retained. If the report is truncated, every chunk needs its floor. The drain of a stopped worker ends with its removal, after 30 repair delays.

**Tests.** `TestDrainOfADeadWorkerEndsIfItWasReconciledInThisEpoch`, `TestLeaveOfADeadWorkerEndsIfItWasReconciledInThisEpoch`. `TestDrainOfAnAbsentWorkerWithoutAnInventoryEndsWithItsRemoval` covers the stopped worker, and `TestDrainOfAnUnreachableWorkerWithoutAnInventoryEnds` and `TestDrainOfAnUnreachableWorkerWaitsForTheFloorOfItsCopies` the running one.
