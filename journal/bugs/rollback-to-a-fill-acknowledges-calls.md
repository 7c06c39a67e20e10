# After a rollback to the time of a fill, calls were acknowledged before any node had reported

**Found by** an independent tester (a model) of the fixes to rollbacks.

**Symptom.** The nodes returned 8 s after the schedulers. Meanwhile `dataset create` and `node revoke` succeeded. The return of the current archive then discarded both.

**Cause.** A repeated recovery from a loss waited only for the fence's timeout. The empty roster of a backup also passed for a cluster without workers.

**Fix.** Only the epoch that accepts a loss answers early. A later one waits for the roster's majority or, after a fill, for a worker, and then for the fence's timeout.

**Cost.** After another seal in a fill, calls wait for a worker or for `recover`.

**What remains.** A backup has no roster, so the first worker ends the wait, even one that is new or has missed the lost history.

An independent tester (a model) of the operator's tools then got replaced rows that way, from one new worker and a new gateway while the former nodes were down. The schedulers stop once a former node returns.

**Why it stays.** Compare a fill with only new workers that is interrupted before its first snapshot. The archive is the same, byte for byte, and so are the reports of a new worker. That recovery is within the fault model and must end unattended. The rollback is outside it. These rules were considered, and none was built:

- Count only a worker with an earlier number of this cluster. The interrupted fill then needs `recover`, even after a reboot. A former worker that missed the fill still ends the wait after a rollback.
- Apply that only if the schedulers' disks were empty, which exempts a reboot. A fill that loses those disks then needs `recover`, and the same former worker still ends the wait. So does a new one after one further seal, because it has stored an epoch by then.
- Archive a roster before the fill publishes. The copy of the archive can precede that record too.

**Tests.** `TestRecoveryOfAFillAcknowledgesNothingBeforeAWorkerReports`, `TestNewWorkerEndsTheRecoveryOfAnInterruptedFill`. `TestNewWorkerEndsNoRecoveryAfterARollbackToAFill` is expected to fail.
