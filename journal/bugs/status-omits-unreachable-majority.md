# `status` named no worker when gateways could not reach most of them

- **Found by:** a developer (a model), as the remainder of [an earlier fix](one-route-condemns-workers.md).
- **Symptom:** Every worker looked healthy while no gateway reached 7 of 12.
- **Cause:** A gateway that reaches under half of the fleet only requests probes, and the leader did not record who had asked.
- **Fix:** It records that, and `status` names a worker that a scheduler reaches and most gateways do not.
- **Cost:** One map entry for each gateway and worker that it cannot reach.
- **Remainder:** Those workers are not replaced: a fault of the gateways' network gives the same reports, and the rest of the fleet could not hold their copies. The chunks that are read get [extra replicas](unreachable-majority-fails-reads.md).
- **Test:** `TestStatusNamesAMajorityOfWorkersThatNoGatewayReaches`, `TestStatusNamesAWorkerForWhichMostGatewaysRequestProbes`.
