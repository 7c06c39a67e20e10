# A fenced leader miscounted unavailable chunks after a failover or a reboot

**Found by** an independent tester (a model) of the fixes to the checks.

**Symptom.** With the archive and all workers down, a new leader exported `chunksched_unavailable_chunks 0` for three heartbeat intervals. If the workers rebooted instead, they stayed suspect and their chunks unavailable in `status`, while reads succeeded.

**Cause.** The planner of a leader that has run no cycle is idle, which passed for a finished count. A fenced leader also registers no new session, and ignores the reports of an unregistered one.

**Fix.** A new leader that is fenced reports that it is still counting, so the gauge is omitted.

**Not fixed.** The rebooted workers. A report of a new session does not show that the worker still has its copies.

**Tests.** `TestNewFencedLeaderKeepsReportingUnavailableChunks`; `TestFencedLeaderCountsTheCopiesOfRebootedWorkers`, an expected failure.
