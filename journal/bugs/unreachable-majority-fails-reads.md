# Reads kept failing when gateways could not reach most workers

- **Found by:** a developer (a model), as the remainder of [an earlier fix](status-omits-unreachable-majority.md).
- **Symptom:** Most workers accepted connections only from the schedulers. A chunk with only such holders stayed unreadable.
- **Cause:** Gateways that reach under half of the fleet only request probes, and the planner ignored those requests.
- **Fix:** The planner takes them as reports of unreachable workers, and so adds an extra replica of each unserved chunk. The leader permits that only while most gateways request probes of over a twentieth of the workers, a scheduler reaches those, and some worker serves a gateway.
- **Cost:** A fault of most gateways' network causes those downloads too, within the budgets and the space for extra replicas.
- **Test:** `TestChunkGetsAReplicaForGatewaysThatReachAMinorityOfWorkers`, whose steps now have the leader's permission, and `TestProbeRequestsCauseAnExtraReplicaOnlyFromMostGatewaysThatAWorkerServes`.
- **Open:** Gateways report only the workers that they have tried, and a chunk gets at most its floor of such extras (`TestChunkGetsAReplicaAfterAFloorOfUnreachableExtras`, expected to fail). Without that bound, one chunk could be copied to most of the fleet.
