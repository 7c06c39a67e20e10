# A worker that nobody could reach completed a floor

**Found by** an independent tester (a model) of users' journeys.

**Symptom.** After a worker's address had changed, its new copies counted toward floors until a gateway tried to read from it.

**Cause.** A passed probe was valid for the whole incarnation. Reports use the worker's own connection, so they say nothing about its address.

**Fix.** A probe expires. A report with new copies, and a return from the dead, wait for a probe that is younger than the silence timeout, and every worker is probed each `repair_delay`. Probing only at the completion added 1.2 s to an edit across three sites in the simulator, so an urgent download is probed at its assignment and near its end.

**Cost.** 17 periodic probes a second for 2,000 workers, and at most one each 1.5 heartbeats for a worker that finishes downloads. An older copy of an unread worker can still count for one `repair_delay`.

**Tests.** `TestNewCopyCountsOnlyAfterARecentProbe`, `TestDeadWorkerCountsOnlyAfterAProbe`, `TestWorkerThatNoGatewayReadsIsProbedPeriodically`.
