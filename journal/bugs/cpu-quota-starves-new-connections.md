# Under a CPU quota, one client's flood starved the new connections of others

- **Found by:** an independent tester (a model) of the gateway's fixes.
- **Symptom:** A gateway had a tenth of a processor, and one client flooded it over persistent connections. 471 of 600 queries of another client, each on a new connection, timed out.
- **Cause:** The [remedy for lost leases](busy-gateway-loses-its-lease.md) scaled the rate of connections by the CPU share, and also the answer rate at which it is lowered further. That left 7.5 connections a second.
- **Fix:** The rate of connections no longer depends on the CPU share. Scaling it only once would still starve a client, because the accept queue is not fair.
- **Cost:** Under a quota, a flood of new connections can again take much of the CPU time.
- **Tests:** `TestCPUQuotaDoesNotLowerTheRateOfConnections`.
