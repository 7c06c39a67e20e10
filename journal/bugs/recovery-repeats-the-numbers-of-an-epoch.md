# A recovery from a rolled-back archive repeated the numbers of a lost epoch

**Found by** an independent tester (a model) of the fixes to rollbacks.

**Symptom.** The lost history had had one recovery. New schedulers, without `last-epoch`, began the same epoch while the nodes were down. `backup` replaced the only file with a correction, the returning nodes revealed nothing, and the correction's `min_snapshot` was answered with the replaced rows.

**Cause.** An epoch's first number followed the wall clock only after an accepted loss.

**Fix.** From command version 5 on, it does so in every recovery. The numbers of the other history then lie between the recorded end of the previous epoch and the start of this one, where they count as lost.

**Failed attempt.** The offset alone had three regressions, which another tester found, and was undone. Each cause has since been removed:

- A recovery publishes a decided change at the epoch's first number, and a gateway gives the number before it with the replaced version. That number counted as lost, as it already did in every recovery after an accepted loss. It is now valid. No other code gives a client a number that no commit has had: the remaining uses of `ReplacedAt-1` and of a number's successor only compare.
- A [late gateway](late-nodes-of-a-rollback.md) took the higher number of the outdated snapshot.
- Late workers without proofs no longer had a number above the leader's. A skipped number of the current epoch now counts as one of the previous epoch, whose last sequence they exceed. That holds only before the worker registers, because it keeps that number on its disk.

**Regressions,** found by an independent tester (a model) of the offset. Both need an abandoned recovery without `last-epoch`.

- Workers that had been removed looked as if they had never registered, so their return stopped a healthy cluster. A proof of the current epoch now replaces the skipped number (`TestRemovedWorkersOfAnAbandonedRecoveryReportNoRollback`). Workers up to v0.4.0 have none (`TestRemovedWorkersWithoutProofsReportNoRollback`, an expected failure). Removing the rule would cure that, and let the same workers miss a real rollback, which is worse.
- If the schedulers' clocks were ahead in the abandoned recovery, a worker that saw it has a number above the leader's, and gets no assignment. That belongs to [the open fault of an abandoned epoch](worker-with-abandoned-epoch-stays-refused.md), and has no test of its own.

**Wrong clocks.** The epoch orders successive recoveries, so no clock lowers a number or uses up an epoch. A clock before 2026 gives the offset zero, and one far ahead leaves half of the epoch. Below command version 5 there is no offset, so schedulers of v0.4.0 are not affected.

**What no fix can do.** The two recoveries share no input but the archive and the clock, and the second must exceed the first. Numbers can thus repeat if the clock was set back to the time of the first. They also can if the lost epoch has issued over 250 numbers or IDs a second on average, since a finer clock would not fit in 40 bits, and if the archive is below command version 5, whose catalog cannot record skipped numbers for a scheduler of v0.4.0.

**Tests.** `TestTwoRecoveriesFromOneArchiveIssueDifferentNumbers`, `TestNumbersOfAReusedEpochCountAsLost`, `TestLastSnapshotOfAVersionThatARecoveryReplacesIsNotLost`, `TestWorkersWithoutProofsRevealARollbackOverAReusedEpoch`, `TestWrongClockLeavesHalfOfAnEpoch`. `TestTwoRecoveriesBelowCommandVersion5IssueDifferentNumbers` is expected to fail.
