# A finished outage of the archive blocked later changes

**Found by** an independent tester (a model) of the core.

**Symptom.** The archive was down for 4 s. The loss of the leader and of most workers 20 s later stopped changes for `grace_window`.

**Cause.** Only the former leader's memory had the reports that the extended leases had ended.

**Fix.** The catalog [names their holders](forgotten-extended-leases.md) until half of the committee has none. Without those names a publication waits for no extended lease, and a leader counts no vote under one, so the remaining leases prove nobody.

**Limit.** A second outage within `grace_window` counts the workers that stopped between the two as holders (`TestPublicationWaitsForNoWorkerThatLeftBetweenTwoOutages`, an expected failure). That needs a committed end for each worker, which was not built.

**Test.** `TestPublicationWaitsForNoWorkerThatLeftAfterTheOutage`.
