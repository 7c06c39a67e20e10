# A retried job that deletes with force left a gap

**Found by** a developer (a model), while checking an earlier fix.

**Symptom.** A job ran `chunk delete --force` and an import, and was retried. The import skipped the deleted chunks, and exited 0 if it had another.

**Cause.** A skip became a refusal only if the first deletion had succeeded and the first import had failed.

**Fix.** A forced deletion stores its first run. A chunk whose first run lies between the two is refused while its range is empty.

**Cost.** One tombstone for each forced deletion. The import needs `--force`, because the second deletion may be deliberate.

**Tests.** `TestRetriedJobThatDeletesWithForceAndThenImportsSkipsNothing`.
