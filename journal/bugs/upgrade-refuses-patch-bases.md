# A publisher could not read its patch bases after an upgrade

- **Found by:** an independent tester (a model) of the workers, by reading.
- **Symptom:** `GetChunkURL` refused a publisher of one dataset an imported object outside `ORIGIN/DATASET/`, until the background hash reached it: days at 100 TB.
- **Cause:** The upgrade makes every object unverified, and [only a verified hash grants that access](publisher-reads-other-objects.md).
- **Fix:** The call moves the object's hash ahead of the others, without the bandwidth limit, and answers `unavailable`, which clients retry.
- **Cost:** The first correction of such a chunk waits for one hash. If that outlasts the client's retries, it is published without a patch.
- **Test:** `TestURLOfAnImportAwaitsItsHashAfterAnUpgrade`, `TestAwaitedObjectDoesNotQueueBehindTheChecksOfAnUpgrade`.
