# A worker that nobody could reach kept counting toward floors

**Found by** an independent tester (a model) of the core.

**Symptom.** One of two gateways was idle. A chunk's three holders lost their inbound port in turn, and kept reporting. The chunk became unreadable, with no repair and no warning.

**Cause.** The leader probed a worker once in each incarnation. After that, only two gateways could make it silent, and a gateway reports only the workers that it has tried.

**Fix.** One gateway's report starts a new probe. If that fails on all schedulers, the failure is committed: the worker counts as silent, and its own status names the cause.

**Cost.** One probe for each reported worker in a quarter of `repair_delay`.

**Test.** `TestWorkerThatOneGatewayReportsIsProbedAgain`.
