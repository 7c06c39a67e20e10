# A stopped gateway excused the workers that served it last

- **Found by:** a developer (a model), as a regression of [an earlier fix](busy-worker-starves-gateway.md).
- **Symptom:** A worker that passed audits and refused every read was never quarantined, if the last gateway that it served had stopped.
- **Cause:** The leader kept that gateway's last list valid for every worker, although most admit a starved gateway's reads under any load and need no such excuse.
- **Fix:** A worker without an upload limit or a query capacity declares `admits_starved_gateways`, and the list then expires with its gateway. To make that declaration true, a running exempt read delays the next for 30 s at most, and counts as its gateway's turn from its start.
- **Cost:** One field of the worker's spec, from command version 3. Up to one more response in memory for each 30 s of `max_query_duration`.
- **Test:** `TestWorkerThatLastServedAStoppedGatewayIsQuarantined`, whose worker now has that field, `TestWorkerThatServesOnlyExemptReadsBesideAPartitionedGatewayIsNeverQuarantined`, `TestLongExemptReadStarvesNoOtherGateway`.
- **Open:** A modified worker can omit the field, as an honest one with such a limit does (`TestWorkerThatClaimsStarvationByAStoppedGatewayIsQuarantined`, expected to fail). The leader then gets the same reports as for the honest worker of `TestWorkerThatServesAPartitionedGatewayIsNeverQuarantined`, so no rule of the leader can pass both.
