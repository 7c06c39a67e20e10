# A second restore reused snapshot numbers and version IDs

**Found by** an independent tester (a model) of the inherited list of known faults.

**Symptom.** A gateway of the first restore returned corrected-away rows in spite of `min_snapshot`.

**Cause.** Only nodes' reports told a restore of an earlier one.

**Fix.** The epoch's 13 bits cannot hold a time, but the 40 bits below it can. A restore starts them from the wall clock, at 500 a second, and above every number that it knows. So a later restore has higher counters, whatever the epochs. A number with a higher epoch and a lower counter is from an abandoned history: a gateway on it does not satisfy a `min_snapshot` of the later one, and the leader raises its epoch above it, even after the restore. Rolled-back or abandoned schedulers see a higher counter, and do not.

What remains is inherent. Schedulers with empty disks and no node in common can learn of each other only through the clock. So it fails if the clock is behind by more than the time between the restores, or if the first history issued over 500 IDs for each second of that time. Workers' fingerprints still keep such a copy from being served.

**Cost.** Numbers after a restore are not round. One operator's workers cannot raise the epoch, since that expires cursors.

**Tests.** `TestRestoresThatShareNoNodeShareNoNumber`, `TestLateGatewayOfAnAbandonedHistoryFollowsTheRestoredOne`, `TestLateWorkersRaiseTheEpochOnlyAboveAnEarlierRestore`.
