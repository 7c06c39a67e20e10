# A scheduler whose clock is ahead dates corrections too early

**Found by** an independent tester (a model), as a lead. It was shown in a unit test only.

**Symptom.** After a failover to that scheduler, a rerun's beginning followed a later correction.

**Cause.** A command's age was the local wall clock minus the leader's stamp, so every command looked replayed.

**Fix.** The age uses the slowest sampled clock. Stamps and beginnings use the median clock, whose resolution is a second. The first samples are taken at short intervals.

Only wall clocks date what precedes a scheduler's start, or a command that it applied before its first sample. Such a beginning is now unavailable until the scheduler has sampled both other clocks, or one that agrees with its own. Dating it by the slower of two clocks would let an older command replace it.

**Cost.** With one wrong clock and one scheduler that the leader has never reached, a command that began before the leader's start fails until either is repaired.

**Open.** A leader without a median stamps commands by its own clock, and a restarted scheduler has only those stamps. Either of two clocks may be the wrong one, and refusing all changes would let one wrong clock stop a majority. `TestRerunKeepsACorrectionThatASlowClockWithoutAMedianStamped` is expected to fail.

**Tests.** `TestFastClockDoesNotDateACorrectionBeforeARerun`, `TestMaxClockLeadFollowsTheSlowestClock`, `TestFastClockWithoutAMedianKeepsACorrectionFromBeforeItsStart`, `TestFastClockKeepsACorrectionThatItAppliedBeforeItsFirstSample`, `TestMedianClockNeedsThreeClocksOrTwoThatAgree`.
