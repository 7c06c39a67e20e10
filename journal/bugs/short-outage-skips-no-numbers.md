# A lost change's ID was reused after a short outage

**Found by** an independent tester (a model) of the restore fixes.

**Symptom.** One scheduler was cut off for under a second. The others committed a change and restarted at once on old disks, and the first was elected. The next change got the lost one's ID.

**Cause.** A leader checked for lost commits only after three heartbeat intervals without a barrier.

**Fix.** A running scheduler counts how often both peers announce a recovery without proof while its log does not grow. If it leads before a barrier has skipped numbers since, it skips them. Asking `MayHaveLostCommits` in every term was rejected: it stays true after a power loss, so each later failover would skip, and its polls can be a second old.

**Cost.** Two simultaneous reboots skip numbers even if they are quick.

**Tests.** `TestOnlyOverlappingRecoveriesOfBothPeersAreCounted`, `TestJointRecoveryOfBothPeersSkipsNumbersAfterAShortOutage`.
