# Behind HAProxy, `--allow-stale` failed if one gateway had restarted

**Found by** an independent tester (a model) of the clients.

**Symptom.** In an outage of the schedulers, `query --allow-stale` failed after 15 s, although a stale gateway had the rows.

**Cause.** The client added `allow_stale` only after `stale_snapshot`. HAProxy repeated that refusal on the restarted gateway, so the client saw only `not_ready`.

**Fix.** Any status 503 that names no snapshot is followed by a request with the parameter. Sending it at once was rejected: nginx would then no longer pass over a stale gateway.

**Cost.** One more request after such a refusal.

**Test.** `TestAllowStaleFollowsTheRefusalOfAnotherGatewayBehindALoadBalancer`.
