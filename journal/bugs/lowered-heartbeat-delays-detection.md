# A lowered heartbeat interval delayed the detection of failures

**Found by** an independent tester (a model) of placement.

**Symptom.** A killed worker counted as alive for 136 s instead of 6 s.

**Cause.** One grace period of five former intervals applied to every node.

**Fix.** The former timeout applies only to nodes that have not applied the setting.

**Cost.** The leader scans its nodes at each tick, for three former intervals.

**Tests.** `TestLoweredHeartbeatIntervalAppliesToEachWorkerThatHasIt`.
