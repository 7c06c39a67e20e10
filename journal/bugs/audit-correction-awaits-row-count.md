# The audit's correction of an unreachable chunk could stay pending

**Found by** `TestPromisesHoldUnderFaults`, in CI on a loaded machine.

**Symptom.** No query restarted on a newer snapshot within 2 minutes.

**Cause.** The set-up hides a chunk's object, pauses its listed holders, and corrects it. Since [the shrink guard counts the replaced rows](row-guard-sampled-and-waived.md), such a correction needs `--allow-shrink`. Without it, the first attempt stayed pending in each of two runs. Later ones sometimes became visible, probably through a surplus copy that an earlier pause had left.

**Fix.** The set-up sets `allow_shrink`, as the guard's error advises. Its faults, reads, timeout and checks are unchanged.

**Test.** `TestPromisesHoldUnderFaults`.
