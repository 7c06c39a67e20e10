# Holders that only the schedulers could reach were never replaced

**Found by** an independent tester (a model) of the liveness fixes. It is a regression of 4b8ee41.

**Symptom.** A chunk's three holders admitted only the schedulers, and two of four gateways had no reads. The chunk stayed unreadable, with no repair.

**Cause.** Several such workers count as silent only if most gateways report them. A gateway that had never tried a worker counted as reaching it.

**Fix.** Each periodic barrier, and so each gateway's heartbeat, lists the workers that any gateway reports and a scheduler reaches. Every gateway probes them, and treats a failure like that of a read. `Apply` ignores the list.

Counting only the gateways that a worker has recently served was rejected: a pause in the reads during a failed site link would make both sites dead again.

**Cost.** While workers are disputed, a gateway starts up to eight further probes for each heartbeat, and one for each worker in a quarter of `repair_delay`.

**Limits.** Gateways of earlier releases ignore the list until they are upgraded. If most workers admit only the schedulers, no gateway passes the test of its own network, and none is replaced: every node observes the same as when the gateways have lost their routes (`TestStatusNamesAMajorityOfWorkersThatNoGatewayReaches`).

**Tests.** `TestGatewaysAreAskedToProbeADisputedWorker`, `TestGatewayWithoutReadsReportsTheDisputedWorkersThatItCannotReach`, `TestProbesOfDisputedWorkersAreRateLimited`.
