# After a second restore with a slow clock, gateways refused a lower `min_snapshot`

**Found by** an independent tester (a model) of the core.

**Symptom.** `snapshot_behind` for a number of the first restore, although the second had a higher epoch.

**Cause.** Its counter was lower, which marks an abandoned history. The leader kept only the highest reported number, whose counter need not be the highest; it ignored lower epochs, and counters over a day ahead. A restarted worker knew only the first number of its epoch, and a backup none of the later ones.

**Fix.** The leader keeps the highest counter apart from the highest epoch, and allows two days. If the clock is behind a known counter, the restore continues 1.8 million above it. A clock that is ahead of all gets no margin, which would put the counter above that of the next restore.

A worker also stores its number every 256 commits, and the leader assumes the end of that interval.

**Cost.** A false report can move the counter twice as far. Each worker writes `worker.json` once in 256 commits.

**What remains.** If every node has restarted and no worker has stored a recent number, the inputs do not depend on how many commits the first restore had. A margin for them would break the order of three restores with right clocks. The refusals last for at most that many commits.

**Tests.** `TestRestoreWithASlowClockExceedsTheNumbersAfterAStoredOne`, `TestRestoreEvidenceIsStored`, `TestRestoreWithASlowClockExceedsTheCountersOfItsNodes`, `TestRestoreWithASlowClockExceedsTheCommitsAfterItsBackup`, `TestOneWorkersCountersCannotExhaustTheEpochs`. `TestRestoreWithASlowClockExceedsTheNumbersThatRestartedNodesForgot` is expected to fail.
