# A history that continued across a recovery answered for lost snapshots

**Found by** an independent tester (a model) of command version 5.

**Symptom.** After a rollback of the archive that no node revealed, `snapshot=N` of a lost snapshot gave the earlier rows, and `changes?since=N` reported no change.

**Cause.** An [earlier fix](recovery-ends-retention.md) accepted every number of the former epoch, also those above the last that the archive knew.

**Fix.** That part is undone: each recovery ends the history, and both requests give 410.

A bound at the archive's last record [failed too](recovery-expires-snapshots.md).

**Cost.** Cursors and `snapshot=N` expire at a recovery, as in v0.4.0. `TestRecoveryKeepsTheSnapshotsOfTheRetention` is expected to fail again.

**Test.** `TestRecoveryAnswersNoSnapshotThatTheArchiveLacks`.
