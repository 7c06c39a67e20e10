# The rerun of a move was skipped after the loss of all disks

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** An import that moved chunks failed in the outage. After the restore, a revert of one chunk was repeated. The rerun exited 0 and skipped that chunk.

**Cause.** `mayFollowRepeatedChange` took a tombstone of the bytes as an earlier submission, although their new URL had none.

**Fix.** A change of only the URL or format counts as submitted only if those have a tombstone too.

**Cost.** The rerun is refused until it has `--force`, like a correction's.

**Test.** `TestMoveIsNeverSkippedForARepeatedChange`.
