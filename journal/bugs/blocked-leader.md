# A leader with a blocked standard error stopped all commits

**Found by** an independent tester (a model) of the schedulers.

**Symptom.** Nothing committed for 60 s, and all three schedulers showed as healthy.

**Cause.** Raft's main goroutine blocked in a log call, while other goroutines sent the heartbeats.

**Fix.** Every role queues its log. Whatever the cause, a leader also stops its heartbeats after 8 s without progress of a pending entry, of the state machine or of the core's mutex. Four times the latency of the disks and of the faster peer's state machine is added, so a command that is slow everywhere starts no election. The timeout doubles each time, in case every leader has the cause.

**Cost.** A crash can lose the queued records.

**Tests.** `TestLeaderThatCannotCommitGivesWay`, `TestCommandThatIsSlowOnEveryNodeKeepsItsLeader`, `TestBlockedStandardErrorDoesNotBlockARole`.
