# A reboot during a fill ended all leases

**Found by** an independent tester (a model) of the recovery's fixes.

**Symptom.** The schedulers rebooted during a fill's first download. The gateways gave `stale_snapshot` for intact datasets until that download ended.

**Cause.** Only the epoch that accepted the loss renewed leases, but later ones kept waiting for the download.

**Fix.** [The rule](accepted-loss-renews-outdated-lease.md) holds in every epoch of the unfinished recovery. That alone would be unsafe: a gateway may have shown the first snapshot although the archive lacks the end of the recovery. So the leader first commits `end_former_leases`, which raises `required_number`, and waits until the archive has it. An archive that was rolled back lacks that record too, so a later epoch renews only after the nodes have had the time to reveal a rollback.

**Cost.** One more write to the archive before the first snapshot after an accepted loss, which waits while the archive is down. After a reboot, renewals resume three heartbeat intervals after the first worker has reported.

**Tests.** `TestFillRenewsLeasesAfterAReboot`, `TestRebootRenewsNoLeaseOnceAFillMayHavePublished`, `TestRollbackToTheTimeOfAFillRenewsNoLease`.
