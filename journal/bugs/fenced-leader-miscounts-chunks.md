# A fenced leader miscounted unavailable chunks after a failover or a reboot

**Found by** an independent tester (a model) of the fixes to the checks.

**Symptom.** With the archive and all workers down, a new leader exported `chunksched_unavailable_chunks 0` for three heartbeat intervals. If the workers rebooted instead, they stayed suspect and their chunks unavailable in `status`, while reads succeeded.

**Cause.** The planner of a leader that has run no cycle is idle, which passed for a finished count. A fenced leader also registers no new session, and ignores the reports of an unregistered one.

**Fix.** A new leader that is fenced reports that it is still counting, so the gauge is omitted.

A restarted worker sends no inventory before its registration, so the leader cannot know its copies. It now shows that worker as alive while its new session reports without a disk error. A chunk counts as below its floor, or as unavailable, only if it is so with those copies too. If they decide either count, `status` says "still counting", and a count of 0 is not exported. No decision uses any of this.

**Cost.** If the restarted workers have really lost their copies, `ChunkschedChunksUnavailable` no longer fires. `ChunkschedChunkAvailabilityUnknown` fires in both cases, as the former did. The replica counts of `chunk list` and `chunk explain` still omit the unknown copies.

An independent tester (a model) saw both fire after a reboot of 20 s, because the former kept the last count for ten minutes. It now drops that count while the latter's condition holds.

**Failed attempts.** Gateways' failed test reads were to show lost copies. That passed on the core's harness, but on real processes no verdict came: a gateway tests only after a heartbeat, and a fenced leader sends none. Their unserved versions include only replaced ones.

**Tests.** `TestNewFencedLeaderKeepsReportingUnavailableChunks`, `TestFencedLeaderCountsTheCopiesOfRebootedWorkers`, `TestFencedLeaderReportsAnOutageOfRebootedWorkers`, and `deploy/alerts_test.yml`.
