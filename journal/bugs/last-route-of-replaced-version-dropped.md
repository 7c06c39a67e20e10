# A replaced version's only reachable copy was deleted

**Found by** an independent tester (a model) of the planner's fixes, by reading.

**Symptom.** In a unit test, copies that were retired before the replacement were dropped while all other holders were silent.

**Cause.** The collector considered only each copy's own retention.

**Fix.** Such a copy stays until the version expires, or an eligible worker has a copy whose retention still runs.

**Cost.** Its space, and a drain of its worker, can wait for one more retention.

**Tests.** `TestOlderRetiredCopiesStayWhileNoOtherHolderIsAlive`.
