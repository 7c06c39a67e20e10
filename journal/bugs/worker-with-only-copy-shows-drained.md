# After a recovery, a worker with the only copy of a chunk showed as drained

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A draining worker that had missed a recovery returned, and `node list` showed "dead, drained" until a scheduler reached it.

**Cause.** Its registration made its inventory count as known, but the copies of a dead worker are not recorded.

**Fix.** After the first recovery, the inventory of a dead worker is unknown until it has been reconciled.

**Cost.** A draining worker that dies before its inventory is complete stays "draining".

**Tests.** `TestUnreachableWorkerThatMissedARecoveryIsNotDrained`.
