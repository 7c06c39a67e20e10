# After a rollback to the time of a fill, calls were acknowledged before any node had reported

**Found by** an independent tester (a model) of the fixes to rollbacks.

**Symptom.** The nodes returned 8 s after the schedulers. Meanwhile `dataset create` and `node revoke` succeeded. The return of the current archive then discarded both.

**Cause.** A repeated recovery from a loss waited only for the fence's timeout. The empty roster of a backup also passed for a cluster without workers.

**Fix.** Only the epoch that accepts a loss answers early. A later one waits for the roster's majority or, after a fill, for a worker, and then for the fence's timeout.

**Cost.** After another seal in a fill, calls wait for a worker or for `recover`.

**What remains.** A backup has no roster, so the first worker ends the wait, even one that is new or has missed the lost history.

**Test.** `TestRecoveryOfAFillAcknowledgesNothingBeforeAWorkerReports`.
