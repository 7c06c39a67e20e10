# The client gave up on a filter that found no row for minutes

**Found by** an independent tester (a model) of the clients.

**Symptom.** `chunksched query --where` failed after three scans if the first row took over 120 s, or if 5 minutes lay between two rows.

**Cause.** The client took every silence for a hanging gateway.

**Fix.** At a scan's timeout, the client asks the gateway for `/healthz`, and keeps waiting while it answers. The gateway itself ends the query after `max_query_duration`. The first attempt still ends after 30 s without a row, because behind a load balancer another gateway may answer the check.

**Cost.** Such a scan repeats its first 30 s. A gateway that hangs is left 30 s later in further attempts. For silences between rows, see [scan-hangs-behind-load-balancer.md](scan-hangs-behind-load-balancer.md).

**Test.** `TestSilentScanLastsWhileItsGatewayIsHealthy`.
