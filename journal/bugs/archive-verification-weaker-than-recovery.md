# The leader called an archive healthy that no recovery could load

**Found by** an independent tester (a model) of the archive.

**Symptom.** An unreadable object, or a segment that a copy or a delayed write had replaced, left `status` clean, and the next recovery failed. A missing object was never replaced after a failed request or a change of leader, and changes failed.

**Cause.** The leader's check was a second reader, which skipped the hash chain, and its caller dropped all errors but two. Reading the head required every object, and its failure disabled the repair.

**Fix.** The check finds the head, and reads parts and segments, with the functions of `Load`. Any failure shows in `status` and in `archive_lag_seconds`, and causes a checkpoint, with a delay that doubles. Each checkpoint is read back before a segment names it. After a failed write, the writer repeats the same bytes.

The head is now read without the other objects. Accepting any head that verifies would lose changes: a write into an unmounted directory leaves such a segment. So a head needs its writer's memory, its mark in `heads/`, its predecessor, or the checkpoint that it introduces. A checkpoint counts only if the store has the head before and after its write. A check that finds the log truncated also stops the next write, which in a first version still added its segment. A new leader still refuses an unreadable head, which may be a seal.

The probe does not detect a store whose `If-None-Match` fails only for overlapping writes.

**Cost.** Each checkpoint is downloaded once. A check makes about 10 more requests.

**Tests.** `TestArchiveThatPassesAFullVerificationIsRecovered`, `TestNewLeaderFindsAndReplacesADamagedObject`, `TestUnreadableArchiveObjectIsReportedUntilItIsReplaced`, `TestOnlyItsWriterContinuesAfterACorruptedHead`, `TestUnreadableCheckpointReplacesNothing`, `TestUnmountedDirectoryNeverBecomesTheArchive`, `TestDelayedWriteThatReplacesItsRepetitionChangesNothing`.
