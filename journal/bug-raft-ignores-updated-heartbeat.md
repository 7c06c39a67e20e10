# `config set heartbeat_interval` does not reach Raft

**Found by** a developer (a model), while fixing a related bug.

**Symptom.** Elections keep the timeouts of the scheduler's `--set`, even after a restart.

**Cause.** The timeouts are derived before the log is opened, and the setting is in the log.

**Open.** The library cannot reload its lease, so a fix must restart Raft, or store the value beside the log for the next start. It was not attempted.

**Test.** `TestUpdatedHeartbeatIntervalAppliesToElections` is expected to fail.
