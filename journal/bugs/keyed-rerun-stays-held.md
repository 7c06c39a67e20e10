# A keyed rerun waited forever after a restore

**Found by** an independent tester (a model) of the restore fixes.

**Symptom.** An administrator's rerun with `--idempotency-key --wait` of a change that was pending in the backup did not end.

**Cause.** Only a new change released held ones, and the key's receipt answered the rerun.

**Fix.** A repetition releases its change and that one's dependencies. Publishers are paused, so their retries release nothing.

**Cost.** None.

**Tests.** `TestRerunWithAnIdempotencyKeyReleasesItsChange`.
