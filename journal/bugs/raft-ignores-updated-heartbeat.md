# `config set heartbeat_interval` does not reach Raft

**Found by** a developer (a model), while fixing a related bug.

**Symptom.** Elections keep the timeouts of the scheduler's `--set`, even after a restart.

**Cause.** The timeouts are derived before the log is opened, and the setting is in the log.

**Fix.** Elections are started outside the library, so their timeouts now follow the committed value at once. After a decrease the leader sends extra heartbeats. The library cannot reload its lease, so the value is also stored beside the log, for the next start.

**Cost.** Until that start, an unanswered leader steps down by the former value. No read relies on the lease.

**Tests.** `TestUpdatedHeartbeatIntervalAppliesToElections`, `TestLoweredIntervalKeepsTheLeaderAndOutlastsARestart`.
