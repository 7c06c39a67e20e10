# A step of the wall clock blocked elections while a scheduler was down

**Found by** an independent tester (a model) of the consensus fixes, by reading.

**Symptom.** However long ago the step was, the two running schedulers elected no leader until a restart.

**Cause.** Only answers of both peers ended the suspicion of a [reverted machine](reverted-scheduler-machine.md).

**Fix.** It also ends when the leader commits an entry that it appended after the step, normally within a heartbeat interval. If a revert had hidden another log, both logs would then have commits, and abstention could save neither.

**Cost.** None known.

**Limit.** Let the step fall between the leader's last answer and the election. Both survivors then see exactly what they see after a revert to a snapshot from that moment, whose later commits only the leader has. An election is required in one case, and loses changes in the other. We keep the changes. `TestClockStepExcludesANodeFromElectionsUntilBothPeersAnswer` has the same inputs as the failing test and the opposite assertion, so at most one of them can pass.

**Tests.** `TestClockStepBeforeALaterCommitBlocksNoElection`. `TestClockStepDuringAFailoverBlocksNoElection` is the remaining case, and is expected to fail.
