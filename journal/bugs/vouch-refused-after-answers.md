# Two intact schedulers elected nobody, and refused vouching

**Found by** an independent tester (a model) of the schedulers.

**Symptom.** After a reboot of all three, the former leader reported an uncommitted entry, and its disk failed. Nothing committed again.

**Cause.** Both others waited for a log with that entry, and accepted a vouch only before both peers had answered.

**Fix.** A scheduler accepts a vouch until it is ready, and `status` offers it. The model has the later vouch too.

**Cost.** None.

**Tests.** `TestVouchIsAcceptedAfterBothPeersHaveAnswered`.
