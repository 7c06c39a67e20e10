# The upgrade from b376605 replayed its log differently

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** An import was rerun after its object had moved, and b376605 skipped it. Upgraded schedulers applied it, so later version IDs shifted and later cycles were fenced. Snapshots went backward, and a served correction was lost.

**Cause.** A tombstone's key includes the format. b376605 hashed the declared one. 673dc45 hashed the resolved one, which a request does not have yet at the lookup, and did so at command version 1 too.

**Fix.** No single rule opens both releases' logs, so the log selects one:

- Version 1 entries follow b376605, which produced their acknowledgements.
- If the stored log has a raise to version 2, then 673dc45 has replayed them and built on its result, so its rule applies. The raise is compacted after those entries, so the choice needs no record of its own.
- A replacement receives the raise only after it has applied the entries. If the rule made a difference, it exits once, and replays them at its next start.
- After a raise, each scheduler writes a checkpoint without trailing entries, so that no later member replays old entries.

What 673dc45 has already lost is not recovered. A cluster that mixes both releases must finish that upgrade first.

**Tests.** `TestReleasedLogsGiveTheRecordedStates` replays 600 logs that the two releases recorded; without the fix, 52 of b376605's 200 diverge. `TestRollingUpgradeFromTheRelease` and `TestLogThatBothReleasesWroteKeepsItsLastResult` run real processes of both.
