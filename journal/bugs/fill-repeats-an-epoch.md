# A backup that filled a cluster repeated the numbers of a lost history

**Found by** independent testers (models) of the known issues and of the earlier regressions.

**Symptom.** A fill took the epoch of a lost recovery, and accepted a base from it. Two fills from one backup both began at snapshot 1099511627776, so a gateway went backward, and answered a correction's `min_snapshot` with the replaced rows.

**Cause.** The epoch followed the highest one that the backup and the running nodes knew.

**Fix.** An accepted loss skips 64 epochs. Two fills share no memory but the wall clock, so from then on an epoch's first number has an offset of 250 for each second since 2026. The second fill thus starts above the first, whose numbers fall into its lost history. A further seal for a node's higher epoch extends that history.

If the first fill's history had a recovery of its own, the second fill must also exceed that epoch. Each scheduler therefore stores its epoch in `last-epoch` beside its credentials, and every seal exceeds it.

**What no fix can do.** Without that file and without a node, the second fill's only inputs are the backup and the clock. Every node refuses a lower epoch, so each recovery must raise it, and recoveries can follow each other within seconds. An epoch that is a function of the clock would have to rise as fast, and would use up its 13 bits within a day. Wider numbers exceed 2^53. So the second fill can have lower numbers. It still issues none of them again, and accepts none as a base: they are above its snapshot until it reaches their epoch, which it begins at a later offset, and the skipped numbers count as lost.

The [offset of ordinary recoveries](recovery-repeats-the-numbers-of-an-epoch.md) does not change that, because the epoch is the more significant part. A recovery cannot keep its epoch and raise only the offset either: released nodes fence a former leader, and released schedulers follow a seal, only by a higher epoch.

**Regression.** Another tester filled from a backup that preceded three accepted losses. The nodes were 195 epochs ahead, beyond the 100 that a node may claim, and stayed refused. That limit no longer applies to the epoch of a worker's archive proof, which only a scheduler can issue.

**Cost.** A cluster has room for about 120 successive accepted losses. Schedulers of v0.4.0 need more memory for the replica records of such an epoch.

**Tests.** `TestSecondFillFromOneBackupRepeatsNoNumber`, `TestProvenEpochCountsAfterAnyNumberOfAcceptedLosses`, `TestSecondFillExceedsTheEpochBesideTheCredentials`, `TestNumberOfAnotherFillNeverBecomesValid`. `TestSecondFillExceedsARecoveryThatFollowedTheFirst` is an expected failure.
