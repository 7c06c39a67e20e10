# A gateway keeps turning stale under a short grace_window

- **Found by:** an independent reviewer (a model), who restored the simulator's former check of leases. Seeds 20577, 20681 and 25869 of `TestRandomClusters` fail it, and pass on 43b8777.
- **Symptom:** Without any fault, with a `grace_window` of 1.2 s and round trips of up to 400 ms, a gateway is stale part of the time.
- **Cause:** A renewal takes four round trips, and [follows up to two listings of the archive](../witness-committee.md). The check had been changed to allow for that.
- **Fix:** None yet. The check again requires a fresh gateway from six heartbeat intervals, so a long run of random clusters can meet this bug.
- **Tests:** `TestShortGraceWindowKeepsGatewaysFreshOnASlowNetwork` is expected to fail.
