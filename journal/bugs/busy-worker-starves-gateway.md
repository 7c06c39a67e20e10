# A worker that was busy with a partitioned gateway was quarantined

- **Found by:** a developer (a model), as the remainder of [an earlier fix](worker-serves-only-audits.md).
- **Symptom:** An honest worker was quarantined after ten repair delays, if a gateway that reached no scheduler took all its capacity.
- **Cause:** Nothing made a saturated worker serve any gateway that reports, and the leader let the partitioned gateway's last list expire.
- **Fix:** 10 s after a refusal, a worker admits one read of the refused gateway that it served least recently. That read is charged to the query capacity and the upload limit. The leader measures a list's age by the later lists of its gateway, so the last list of a partitioned one stays valid.
- **Cost:** Two more mutex operations for each read, and the memory of one more response. A worker of an earlier release has only the leader's rule, which does not survive a change of leader, or a later list of another gateway that names the worker (`TestReleasedWorkerThatAPartitionedGatewaySaturatesLaterIsNeverQuarantined`, expected to fail). A stopped gateway looks like a partitioned one, which caused [a regression](stopped-gateway-excuses-worker.md).
- **Test:** `TestSaturatedWorkerServesAStarvedGatewayWithinItsCapacity`, `TestWorkerThatServesAPartitionedGatewayIsNeverQuarantined`, `TestReturningGatewayNoLongerExcusesAWorker`.
