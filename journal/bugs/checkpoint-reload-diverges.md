# A scheduler that loaded a checkpoint diverged, and nothing noticed

**Found by** an independent tester (a model) that checked recorded histories.

**How it showed.** After a follower's restart, one snapshot number gave different rows, and a served correction was `failed` under the next leader.

**Cause.** A change that inherited other removals stayed in `Dataset.vacating`. A checkpoint does not hold that index, so a reload computed another, and later dependencies differed.

**Fix.** Command version 3 keeps the index exact, and its migration rebuilds it. Version 2 keeps the outdated entry, because its logs depend on it.

Schedulers now also compare a digest of their states at equal log indexes, in the status queries that they exchange four times a second. One that both peers contradict stops serving and leading at once. If only one peer differs, the third has a second to confirm; without that both stop. A diverged scheduler still replicates and votes. The confirmed ones compact their logs, so that its replacement loads their checkpoint.

The digest in the leader's barriers, which the design review proposed, was not built: a follower alone cannot tell whether it or the leader is wrong, and barriers are eight times rarer.

A second tester (a model) showed that the upgrade's own restarts trigger the bug on all three schedulers alike, which no comparison can see. A version 2 checkpoint with a change that may have such an entry is now tried with and without it against the stored log, and the variant that rejects fewer of the leader's operations is kept (`TestSecondVersionCheckpointGivesTheResultOfTheLogsLeader`). Two upgraded followers that contradict an older leader no longer confirm each other.

**Limits.** The digest covers the routing snapshot and the state's counters, so a hidden difference counts from its first effect, and a diverged scheduler can serve until the next status query. Released schedulers send no digest; see upgrade-adopts-diverged-followers.md.

**Tests.** `TestReloadAfterAnInheritanceGivesTheSameOutcomes`; `TestCheckpointDoesNotChangeLaterResults`, whose random logs did not reach this case; `TestDivergedFollowerStopsServingUntilItIsReplaced` and its neighbours.
