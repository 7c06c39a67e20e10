# A recovery from a rolled-back archive repeated the numbers of a lost epoch

**Found by** an independent tester (a model) of the fixes to rollbacks.

**Symptom.** The lost history had had one recovery. New schedulers, without `last-epoch`, began the same epoch while the nodes were down. `backup` replaced the only file with a correction, the returning nodes revealed nothing, and the correction's `min_snapshot` was answered with the replaced rows.

**Cause.** An epoch's first number followed the wall clock only after an accepted loss.

**Fix.** From command version 5 on, it does so in every recovery. The numbers of the other history then lie between the recorded end of the previous epoch and the start of this one, where they count as lost.

**What remains.** Numbers can still repeat below command version 5, if the clock is set back, or if the lost epoch has issued over 250 numbers and IDs a second on average.

**Test.** `TestTwoRecoveriesFromOneArchiveIssueDifferentNumbers`.
