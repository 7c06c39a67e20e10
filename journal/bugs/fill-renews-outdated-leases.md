# Leases that a fill renewed let gateways serve replaced rows

**Found by** an independent tester (a model) of the leases in fills. All were regressions of the renewals that kept gateways serving while [a fill waits for downloads](recovery-publishes-unplaced-chunks.md).

**Symptoms and causes.**

| symptom | cause |
| --- | --- |
| A gateway that had missed a correction after the backup served the replaced rows for the whole fill: 35 s with `grace_window=15s`. | The catalog knows nothing of the lost history's changes. |
| After `grace_window` was lowered to 5 s in a fill, a gateway served replaced rows 9.4 s after a correction. | A renewal lasted the `grace_window` of the gateway's snapshot, while the hold of the former retention ran from the setting. |
| A deletion of keys that only the lost history had was reported as visible, and its rows were served until the fill ended. | A change that only stamps did not end the renewals. |
| An outage of the archive blocked the first snapshot after an accepted loss, also after `recover`, and all queries failed. | That snapshot waited until the archive had the end of the renewals. |

**Tried and failed.**

1. In the epoch of an accepted loss, a proven barrier acknowledged a gateway's report with the gateway's own number, unless that was stale or older than the backup, or a name had been revoked since. That [renewed a gateway that had missed a kept correction](accepted-loss-renews-outdated-lease.md), and [ended with a reboot](reboot-during-fill-ends-leases.md).
2. The catalog stored `required_number`, that of its last publication or new revocation, and a renewal needed `required_number <= last number before the lost history <= the gateway's number < the new epoch`. A record `end_former_leases` had to reach the archive before the first snapshot, so that later epochs could renew too. The table shows the result.

A lease states that a snapshot was current when the lease began. A leader that has lost the history of that snapshot cannot know that.

**Fix.** Both attempts are undone, with their fields and their record, which no release has written. No lease is renewed before a recovery's first snapshot.

**Cost.** The former, milder bug is back: running gateways answer `stale_snapshot` if a fill's first downloads outlast their leases, also in an outage of the archive. `chunksched recover` ends the wait. `TestFirstDownloadOfAFillOutlastsNoGatewayLease` is an expected failure again.

**Tests.** `TestFillRenewsNoLeaseOfAGatewayThatMissedALostCorrection`, `TestFillRenewsNoLeaseOfAnOutdatedGateway`, and the others of `former_leases_test.go`.
