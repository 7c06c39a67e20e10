# When most workers' ports closed together, none was probed or replaced

**Found by** an independent tester (a model) of the liveness fixes.

**Symptom.** Nine of 12 workers accepted no connection, and kept reporting. A chunk stayed unreadable, and `status` showed 12 live workers.

**Cause.** A gateway withholds its report unless it reaches half of its control workers, and the leader discards a list of over half of the fleet. Only a recorded report started the schedulers' probe.

**Fix.** A gateway sends the withheld workers, and the control workers that failed, as `probe_requests`. These and a discarded list start the schedulers' probes, and count for nothing else.

**Cost.** A gateway without routes causes one probe for each worker that it has tried in a quarter of `repair_delay`.

**Tests.** `TestGatewayThatReachesNoWorkerRequestsProbes`, `TestReportOfMostWorkersCountsOnlyWhereTheSchedulersProbeFails`.
