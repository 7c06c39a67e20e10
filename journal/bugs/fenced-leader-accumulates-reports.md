# A fenced leader kept every report of an unregistered worker

**Found by** a developer (a model) of `status`, by reading. A test then confirmed it.

**Symptom.** While the archive was down and the leader fenced, its memory grew by one report in each heartbeat interval for each worker that had restarted.

**Cause.** Only a cycle consumes those reports, and a fenced leader runs none.

**Fix.** A report replaces its worker's earlier one.

**Test.** `TestFencedLeaderKeepsOneReportOfAnUnregisteredWorker`.
