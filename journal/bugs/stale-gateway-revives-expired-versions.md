# A stale gateway could make a restore retain expired versions

**Found by** an independent tester (a model) of backup and restore.

**Symptom.** Found by reading: if the only reporting gateway had long been cut off, deleted chunks became readable again by their URLs.

**Cause.** The gateway's report counted whatever the age of its snapshot.

**Fix.** A gateway whose snapshot is older than the retention omits it, and the workers' copies decide.

A younger snapshot can have missed an expiry too. So the leader also expires the versions without a copy whose replacement is older than the retention, by its wall clock.

**Cost.** That [depends on the clock](restore-expires-version-of-absent-holders.md).

**Test.** `TestGatewayReportsItsRetainedVersionsForOneRetention`, `TestRestoreWithAStaleGatewayKeepsAVersionExpired`.
