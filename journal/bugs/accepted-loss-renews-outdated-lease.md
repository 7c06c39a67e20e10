# An accepted loss renewed the lease of a gateway that had missed a correction

**Found by** an independent tester (a model) of the recovery's fixes. It was a regression of the [renewals during a fill](recovery-publishes-unplaced-chunks.md).

**Symptom.** A rollback went unnoticed, a correction followed, and a worker then revealed the rollback. During `recover`, a gateway that had missed the correction got a new lease, and served the replaced rows for 47 s with `grace_window=30s`.

**Cause.** A snapshot passed if it was not older than the start of the lost history. The catalog can keep later changes: those after an unnoticed rollback, and decided ones, which the seal publishes. The end of renewals after a revocation was only in memory, so a checkpoint lost it.

**Fix.** No lease is renewed before a recovery's first snapshot. A narrower rule [was tried, and failed](fill-renews-outdated-leases.md).

**Tests.** `TestAcceptedLossRenewsNoLeaseFromBeforeAChangeThatItKeeps`, `TestAcceptedLossRenewsNoLeaseFromBeforeADecidedCorrection`, `TestRevocationEndsTheLeasesOfAFillAlsoAfterAReboot`.
