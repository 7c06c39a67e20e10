# A scheduler that is reverted to a snapshot of its memory loses changes

**Found by** an independent tester (a model) of the core.

**Symptom.** The leader and follower F committed a correction while G was cut off. Then the leader was cut off, and F reverted. F and G elected a leader without the correction.

**Cause.** The snapshot restores the disk, the mark and the process together.

**Fix.** The mark counts its updates, one for each vote and acknowledgement. Peers keep the last count that they saw, in their own marks too, and the incarnations that have ended. A scheduler that learns of a higher count marks its disk as incomplete and starts again. A pre-vote counts only together with a status query, because the next poll could be too late. A step of the wall clock against the monotonic one keeps a scheduler out of elections until both peers have answered. The tester's case now keeps the correction.

Comparing files with memory shows nothing, because the page cache is reverted too. Treating every pause as a revert was rejected: a pause with one scheduler down would need an operator, and a revert can preserve the monotonic clock anyway.

**Cost.** A [clock step during a failover](clock-step-blocks-elections.md) needs a restart of the stepped scheduler.

**What no rule can fix.** Let G have heard nothing from F since the snapshot, and let the revert preserve F's clocks. Take the same history without the correction, with F's machine merely suspended since the snapshot. F and G have the same memory, disks and clocks, and receive the same messages, in both. In that one they must elect a leader, because two intact schedulers suffice. A reverted leader whose term G still shares needs no election, so the clock does not stop it either. It could give up leadership at a step, but it sees the same after a mere step with one scheduler down, where it must continue (`TestClockStepBeforeALaterCommitBlocksNoElection`). Only a third party notices the loss afterwards: a gateway with a lost snapshot, or the former leader with its other state.

**Tests.** `TestRewindThatAPeerCanObserveLosesNoEntry`, `TestRewindToAnEndedIncarnationIsObserved`, `TestClockStepExcludesANodeFromElectionsUntilBothPeersAnswer`. `TestRewoundMachineLosesNoEntry` and `TestRewoundLeaderLosesNoEntry` are the remaining cases, and are expected to fail.
