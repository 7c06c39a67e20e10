# A drain repeated one download forever

**Found by** a developer (a model), with seeds 12794 and 13909 of `TestRandomClusters`.

**Symptom.** In a fleet with too few operators, one worker downloaded a chunk for a drain, retired it, deleted it, and began again.

**Cause.** The planner had marked the worker as an unreliable holder of that chunk, so its copy did not count. It was also the only destination.

**Fix.** The assignment of a new copy clears the mark.

**Cost.** If that worker is silent again, the drain's retention can restart once more, and the mark returns.

**Test.** `TestSeedsThatFoundFaults`.
