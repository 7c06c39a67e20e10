# A recovery that followed an accepted loss skipped the roster's majority

**Found by** an independent tester (a model) of the fixes to rollbacks.

**Symptom.** A partition separated the archive during the recovery that accepted a rollback, so the archive lacked its end. Empty schedulers on the archive's side then recovered with one of four workers, and published a deletion. The former leader kept renewing leases, and its gateway served the deleted rows beyond `grace_window`.

**Cause.** The waiver that `recover` gives with a loss lasted until the end of a recovery was archived, through any number of seals.

**Fix.** It holds only in the epoch that accepts the loss. Every later seal waits for the roster's majority, and for extended leases.

**Cost.** If most of the roster is lost, and another seal interrupts the recovery that accepts a rollback, `recover` is needed again. That includes a seal for a node's later epoch.

**Tests.** `TestRecoveryAfterAnAcceptedLossWaitsForAMajority`, `TestRecoveryAfterAnAcceptedLossWaitsForExtendedLeases`.
