# A stale gateway could make a restore retain expired versions

**Found by** an independent tester (a model) of backup and restore.

**Symptom.** Found by reading: if the only reporting gateway had long been cut off, deleted chunks became readable again by their URLs.

**Cause.** The gateway's report counted whatever the age of its snapshot.

**Fix.** A gateway whose snapshot is older than the retention omits it, and the workers' copies decide.

**Cost.** None. A younger snapshot can still renew the retention of a version that has expired since that snapshot: `TestRestoreWithAStaleGatewayKeepsAVersionExpired` is expected to fail. A fix needs the time of each replacement, which snapshots lack.

**Test.** `TestGatewayReportsItsRetainedVersionsForOneRetention`.
