# An accepted loss renewed the lease of a gateway that had missed a correction

**Found by** an independent tester (a model) of the recovery's fixes. It was a regression of the [renewals during a fill](recovery-publishes-unplaced-chunks.md).

**Symptom.** A rollback went unnoticed, a correction followed, and a worker then revealed the rollback. During `recover`, a gateway that had missed the correction got a new lease, and served the replaced rows for 47 s with `grace_window=30s`.

**Cause.** A snapshot passed if it was not older than the start of the lost history. The catalog can keep later changes: those after an unnoticed rollback, and decided ones, which the seal publishes. The end of renewals after a revocation was only in memory, so a checkpoint lost it.

**Fix.** The catalog stores `required_number`, that of its last publication or new revocation. A lease is renewed only if

    required_number <= last number before the lost history <= the gateway's number < the new epoch

The gateway's snapshot then continues a state that has every change of the catalog, so the catalog has replaced none of its rows. Comparing the gateway's number with `required_number` alone would not do: a lost branch can have higher numbers without those changes. The reversal of the lost changes takes effect with the first snapshot, and renewals [end before that](reboot-during-fill-ends-leases.md).

**Cost.** No lease is renewed if the catalog has a decided change, even an addition, or was below command version 5, which cannot store the number (`TestFillFromABackupOfCommandVersion4RenewsLeases` shows that).

**Not covered.** A gateway that missed a change or a revocation of the lost history keeps its lease. Workers return such a revocation, and it does not count as new, because it would end the leases in every fill from a backup that precedes one.

**Tests.** `TestAcceptedLossRenewsNoLeaseFromBeforeAChangeThatItKeeps`, `TestAcceptedLossRenewsNoLeaseFromBeforeADecidedCorrection`, `TestRevocationEndsTheLeasesOfAFillAlsoAfterAReboot`.
