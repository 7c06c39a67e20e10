# A stalled first run undid a correction under a leader of an earlier release

**Found by** a developer (a model), from the code.

**Symptom.** A put, import or deletion waited for its pipe or upload, its range was corrected, and it replaced the correction. A rerun did the same if the client's clock was ahead.

**Cause.** The client's check ran only for a rerun with a marker, and compared the client's clock with the leader's.

**Fix.** It runs for every command: before a put's upload, and before each submission or batch. A command reads its dataset's newest change when it starts, because b376605 gives changes no time. Times are corrected by the scheduler's `Date` header. Changes of other keys are ignored if the leader lists keys. The refusal keeps the marker.

**Cost.** One more concurrent call for each command, and one or more before each submission during an upgrade. Under b376605, a concurrent change of other keys of the dataset can refuse a command, and so can any earlier change if its first call takes over 5 s. It then needs `--force` or `--expect`.

**Open.** The check and the submission are two calls, and an earlier leader cannot make the second conditional. A shorter limit than 5 s would refuse ordinary commands after each failover. See `retry-under-earlier-leader.md` for the later attempts.

**Tests.** `TestStalledFirstRunKeepsALaterCorrectionUnderAReleasedLeader`, `TestStalledDeletionIsCheckedUnderAnEarlierLeader`, `TestRerunUnderAnEarlierLeaderIsDatedByTheSchedulersClock`.
