# After a second restore with a slow clock, gateways refused a lower `min_snapshot`

**Found by** an independent tester (a model) of the core.

**Symptom.** `snapshot_behind` for a number of the first restore, although the second had a higher epoch.

**Cause.** Its counter was lower, which marks an abandoned history. The leader kept only the highest reported number, whose counter need not be the highest; it ignored lower epochs, and counters over a day ahead. A restarted worker knows only the first number of its epoch, and a backup none of the later ones.

**Fix.** The leader keeps the highest counter apart from the highest epoch, and allows two days. If the clock is behind a known counter, the restore continues 1.8 million above it. A clock that is ahead of all gets no margin, which would put the counter above that of the next restore.

**Cost.** A false report can move the counter twice as far. If all nodes have restarted, and the clock happens to fall among the first restore's counters, the refusals still last for at most as many commits as that history had.

**Failed attempt.** Workers stored their number every 256 commits, and the leader assumed the end of that interval. Restores in quick succession with right clocks then got the margin and a needless epoch, which failed seeds 55, 72, 566 and 609 of `TestRandomClusters`. Limiting that assumption to restores on empty disks was not tried.

**Tests.** `TestRestoreWithASlowClockExceedsTheCountersOfItsNodes`, `TestRestoreWithASlowClockExceedsTheCommitsAfterItsBackup`, `TestOneWorkersCountersCannotExhaustTheEpochs`. `TestRestoreWithASlowClockExceedsTheNumbersThatRestartedNodesForgot` is expected to fail.
