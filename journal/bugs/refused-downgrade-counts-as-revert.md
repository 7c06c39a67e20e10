# A refused start of 673dc45 made an intact disk count as reverted

**Found by** an independent tester (a model) of the consensus fixes.

**Symptom.** The scheduler recorded a data loss. With another one down, the cluster had no leader.

**Cause.** 673dc45 rewrites the mark without its update count before it refuses the disk. Zero was below the peer's observation.

**Fix.** Such a mark continues from the wall clock's microseconds, which exceed every earlier count. Another format version was rejected: a rollback to 673dc45 would lose the mark's proof.

**Cost.** If the clock is set back to before an earlier such start, a second one still waits for both peers.

**Tests.** `TestMarkWithoutAnUpdateCountIsNoRewind`.
