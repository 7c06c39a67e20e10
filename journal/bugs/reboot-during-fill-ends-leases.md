# A reboot during a fill ended all leases

**Found by** an independent tester (a model) of the recovery's fixes.

**Symptom.** The schedulers rebooted during a fill's first download. The gateways gave `stale_snapshot` for intact datasets until that download ended.

**Cause.** Only the epoch that accepted the loss renewed leases, but later ones kept waiting for the download.

**Not fixed.** Renewals in every epoch of the unfinished recovery [were undone](fill-renews-outdated-leases.md) with all others, so the leases now end in any long fill.

**Tests.** `TestFirstDownloadOfAFillOutlastsNoGatewayLease` is an expected failure. `TestRebootRenewsNoLeaseOnceAFillMayHavePublished` and `TestRollbackToTheTimeOfAFillRenewsNoLease` show what a fix must keep.
