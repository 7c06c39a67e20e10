# A history that continued across a recovery answered for lost snapshots

**Found by** an independent tester (a model) of command version 5.

**Symptom.** After a rollback of the archive that no node revealed, `snapshot=N` of a lost snapshot gave the earlier rows, and `changes?since=N` reported no change.

**Cause.** An [earlier fix](recovery-ends-retention.md) accepted every number of the former epoch, also those above the last that the archive knew.

**Fix.** That part was undone. The history now continues [only up to the archive's last record](recovery-expires-snapshots.md), so both requests give 410.

**Test.** `TestRecoveryAnswersNoSnapshotThatTheArchiveLacks`.
