# A needless second recovery followed the first

**Found by** `e2e/history` on starved processors, in the schedulers' logs.

**Symptom.** Seconds after a recovery, another scheduler seals the archive again. The new leader stops, and leases end.

**Cause.** A peer that has read the seal holds the archive's lock while it checks its disk. The founder's copy of the recovered state waited for that lock, and the founder for the copy, before its own check. It thus restarted up to 8 s after the other two, against 2 s in v0.5.0. Those two had no first checkpoint, so they recovered again.

**Fix.** A peer that has read a newer seal refuses the copy at once. The founder's lag was then at most 2.2 s, at a lower load. Both copies also share one `FileSnapshotStore`, because concurrent calls of its constructor failed.

**What remains.** A small state is often sealed before its copy arrives, and then comes from the first leader. `TestEveryFounderLoadsTheFirstCheckpointFromItsOwnDisk` has that race too, because its seal takes no time. A founder that is slow for another reason can still cause a second recovery.

**Test.** `TestStagedCopyThatArrivesDuringADiskCheckCausesNoSecondRecovery`.
