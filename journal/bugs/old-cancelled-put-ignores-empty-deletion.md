# An empty deletion did not outdate a put that an earlier release cancelled

**Found by** an independent tester (a model) of the order of reruns.

**Symptom.** A put was cancelled under 673dc45. After the upgrade, a deletion found its range empty, and the put's rerun filled it.

**Cause.** An earlier release's tombstone has no sequence, so `precedesEmptyDeletion` took it for a rebuild.

**Fix.** Such a tombstone is ordered by its change ID.

**Cost.** A job that deletes an empty range and then adds needs `--force` if its addition was aborted before the upgrade, and it is retried after it. The earlier release did not record the deletion's first run.

**Test.** `TestDeletionOfAnEmptyRangeOutdatesAChangeThatFailedBeforeTheUpgrade`.
