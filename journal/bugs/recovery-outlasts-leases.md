# A recovery's wait for one chunk outlasted the leases of all gateways

**Found by** an independent tester (a model) of the archive.

**Symptom.** With `repair_delay` above `grace_window`, one chunk without a running holder made the queries of every dataset give `stale_snapshot`.

**Cause.** A recovery renews no lease, and waited `repair_delay` for a holder, or for an inventory that never ends.

**Fix.** Both waits end after at most a quarter of `grace_window`. The defaults are unaffected.

**Cost.** With such settings, a late holder is listed only when it reports. Gateways reach it meanwhile as an absent worker.

**Test.** `TestRecoveryEndsWithinTheLeasesOfGateways`.
