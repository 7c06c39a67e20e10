# A change that could no longer supersede kept its disk space

**Found by** the random clusters, with seed 1424.

**Symptom.** Two ready changes were never published, and chunks without a replica found no space.

**Cause.** A change started in order to supersede others, of which one then started. Nothing examined it again. It had also got freed space first, because the unavailable chunks were in a backoff.

**Fix.** Such a change is suspended when it is ready, and admitted anew. Freed space ends the backoff of unavailable chunks and last copies.

**Cost.** None known.

**Tests.** `TestChangeThatCanNoLongerSupersedeIsTriedAgain`, `TestFreedSpaceGoesToAnUnavailableChunkBeforeAChange`.
