# An import skipped its correction when the order was in doubt

**Found by** an independent tester (a model) of the clients, in three forms.

**Symptom.** An import skipped a chunk and exited 0, although the change that outdated it had begun earlier. That change was dated by another leader, or was a forced put rerun after the same outage, or a revert just before a failover.

**Cause.** A doubtful order, and a deliberate change's commit, counted as a later change. A follower also dated a command up to its lag too late, since it knew the other clocks only to a second.

**Fix.** An import skips a chunk that was never submitted only for a change that certainly began later. Otherwise it is refused. Schedulers now read each other's clocks with fractional seconds.

**Cost.** An import during which one of its ranges is reverted or forced is refused, until that chunk is left out. One tombstone for each chunk of a deliberate change.

**Open.** If a scheduler's clock is behind, a command that starts within the follower's lag after a deliberate change is refused if the leader fails then. That clock may have stamped the change, so ignoring it would let a command undo a later correction.

**Tests.** `TestImportSkipsAChunkOnlyForAChangeThatCertainlyBeganLater`, `TestMaxClockLeadOfEqualClocksIsAtMostTheCallDuration`. `TestCommandAfterAChangeFollowsItOnALaggingFollower` is expected to fail.
