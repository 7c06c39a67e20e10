# A second restore with a slow clock and no shared node has lower numbers

**Found by** an independent tester (a model) of the core.

**Symptom.** A gateway of the first restore, cut off during the second, answered the second's `min_snapshot` with corrected-away rows. When it returned, publication stopped for lost commits.

**Cause.** Without a shared node, only the wall clock orders two restores.

**Open.** The second restore has the same inputs as a first one at the time that its clock shows, so it issues the same numbers. In that other execution, the gateway's history is the later one, and it must answer that `min_snapshot`. The gateway has the same inputs in both. To tell them apart, clients would have to send more than a number, or a gateway without schedulers would have to refuse every number that its own history skipped.

The stop is kept, because the gateway's report is also what abandoned schedulers get from a later restore, whose acknowledged changes they would discard by raising their epoch. Its remedy, a backup and a restore, continues above the gateway's counter. Comparing the ages of both histories by monotonic clocks could avoid the stop while no process restarts; that was not tried.

For the same reason, the numbers that `restore` and `ListChunks` give before the nodes have reported can be below those of an earlier restore. No gateway serves them.

**Test.** `TestRestoreWithASlowClockAndNoSharedNodeExceedsTheEarlierOne` is expected to fail.
