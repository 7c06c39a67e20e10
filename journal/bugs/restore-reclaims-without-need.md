# A restore dropped a surplus copy without need

**Found by** the random clusters, with seed 3170.

**Symptom.** With deletions resumed, a restore dropped one of two copies of a discarded version, although every chunk had a copy.

**Cause.** A recorded copy that the same cycle was about to list did not count.

**Fix.** It counts.

**Cost.** None known.

**Tests.** `TestSeedsThatFoundFaults`.
