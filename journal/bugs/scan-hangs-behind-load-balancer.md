# A scan hung behind a load balancer

**Found by** an independent tester (a model) of the fixes to the clients.

**Symptom.** Behind HAProxy, `query --fields` waited until the proxy's timeout of 31 minutes if its gateway was paused within the answer, and without limit behind a balancer that has none.

**Cause.** A regression of the fix for long filters. The client waited while `/healthz` was answered, and another gateway answered it.

**Fix.** A gateway names its process in `Chunksched-Instance`. The client stops after 100 consecutive checks, in about 30 s, that other processes have answered. The checks of any silence end after 30 minutes, the default of `max_query_duration`.

**Cost.** A scan that is silent for over 330 s between two rows fails if the balancer sends no checks to its gateway, as while that shuts down. A silence above 30 minutes fails even with a higher `max_query_duration`. The client does not know the process before the header of a repeated attempt, or of a gateway of v0.4.0, so only the 30 minutes end such a hang.

**Test.** `TestSilentScanEndsIfOnlyOtherGatewaysAreHealthy`, `TestSilentScanLastsWhileItsGatewayAnswersSomeHealthChecks`, `TestHealthCheckNamesTheInstanceOfAScan`.
