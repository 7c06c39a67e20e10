# A silent scan hung, or was aborted, behind a load balancer

**Found by** two independent testers (models) of the clients.

**Symptom.** Behind HAProxy, `query --fields` waited for 31 minutes if its gateway was paused within the answer. After a first fix, a rolling restart aborted a healthy scan that was silent for 330 s. A plain query of Parquet was also aborted after 30 s between two rows, if its first row had come quickly.

**Cause.** The client judged a silence by `/healthz`, which any gateway may answer, and only if it had guessed that the query was a scan.

**Failed attempt.** Each gateway named its process in a header, and the client stopped after 100 checks that others had answered. A balancer sends no check to a gateway that shuts down.

**Fix.** The evidence is in the answer itself. On request, the gateway interrupts each silence after the first row with a marker. The client ends an answer only if nothing arrives, and makes no health check between rows.

**Cost.** A gateway of v0.4.0, or a proxy that buffers, delivers no markers, so a filter fails after 300 s between two rows, as with v0.4.0. Before the first row, a marker would fix the status at 200, so a repeated attempt still relies on `/healthz`, for up to 30 minutes.

**Test.** `TestClientOutlastsASilenceBetweenRows`, `TestSilentAnswerHasKeepAliveMarkersOnlyOnRequest`, `TestKeepAliveMarkersAreRemovedAtAnyReadBoundary`, `TestSilentScanEndsIfOnlyOtherGatewaysAreHealthy`.
