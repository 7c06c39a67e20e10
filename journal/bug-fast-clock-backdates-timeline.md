# A scheduler whose clock is ahead dates corrections too early

**Found by** an independent tester (a model), as a lead. It was shown in a unit test only.

**Symptom.** After a failover to that scheduler, a rerun's beginning followed a later correction.

**Cause.** A command's age was the local wall clock minus the leader's stamp, so every command looked replayed.

**Fix.** The age uses the slowest sampled clock. Stamps and beginnings use the median clock, whose resolution is a second. The first samples are taken at short intervals.

**Open.** Only wall clocks date what precedes a scheduler's start, and two clocks that disagree have no median.

**Tests.** `TestFastClockDoesNotDateACorrectionBeforeARerun`, `TestMaxClockLeadFollowsTheSlowestClock`. `TestFastClockWithoutAMedianKeepsACorrectionFromBeforeItsStart` is expected to fail.
