# `--wait` returned before a gateway's lease was renewed

**Symptom.** After an outage longer than `grace_window`, a query right after `--wait` got `stale_snapshot`.

**Cause.** A change counted as served once every gateway had reported its snapshot. That same report is the one whose acknowledgement renews the [lease](../lease.md), one commit later.

**Fix.** A report that requests a barrier confirms no change, and a gateway reports its renewal at once. It requests barriers from three heartbeat intervals before the lease's end, since a lease with a millisecond left fails in the same way.

| option | result |
| --- | --- |
| report at once at the end of a recovery | the earlier fix: it shortened the gap to one commit, and only after a recovery |
| a new field for the lease's end | gateways of `43b8777` do not send it, but they do request barriers |
| bound the wait by the age of the change's commit | a change from before the outage would count as served at once |
| bound it by three heartbeat intervals in which the leader can renew leases | chosen |

**Cost.** None while leases hold. A starting gateway delays a change by one more commit.
