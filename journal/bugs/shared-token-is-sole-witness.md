# One of several gateway processes with one token counted as the sole gateway

**Found by** an independent tester (a model) of the liveness fixes, as a lead. Tests of the core confirmed it.

**Symptom.** One of four processes reported a healthy worker, which became suspect. One of two could have a worker quarantined for unanswered reads.

**Cause.** A sole gateway needs no second witness, and the leader counted gateways by name.

**Fix.** The leader records unreachable workers for each process, and a name counts as reporting a worker if most of its processes do. For unanswered reads, a sole name with several processes needs two of them.

Counting every process as a gateway was rejected: one token could then outvote all others.

**Cost.** A worker that the schedulers and half of a name's processes reach is not replaced for the other half.

**Tests.** `TestGatewayNameReportsAWorkerOnlyIfMostOfItsProcessesDo`, `TestWorkerThatServesNoGatewayIsQuarantinedWithoutAFailedAudit`.
