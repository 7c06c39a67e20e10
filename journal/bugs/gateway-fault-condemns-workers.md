# Two gateways' network faults made healthy workers dead or quarantined

- **Found by:** an independent tester (a model) of the core.
- **Symptom:** Without routes to the workers, they kept 4 of 24 dead. With saturated downlinks, they quarantined 2 of 6.
- **Cause:** A gateway accused workers without checking its own network.
- **Fix:** It reports a worker as unreachable only while it reaches another, which it probes if necessary. A broken read only requests an audit if the gateway is slow at most workers, or the worker is completing other transfers.
- **Cost:** One more probe for each heartbeat on an idle gateway that has unreachable workers. A fleet that no gateway reaches stays alive.
- **Test:** `TestGatewayReportsUnreachableWorkersOnlyIfItReachesMost`, `TestCongestedGatewayReportsNoBrokenReadAsAFault`.
