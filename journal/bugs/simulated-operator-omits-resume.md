# The simulated operator omitted the last step of a restore

**Found by** seed 7575 of `TestRandomClusters`.

**Symptom.** A change that a second restore held stayed pending.

**Cause.** The test was wrong. Its operator resumed deletions 7.6 s before the restore ended, and never again. The procedure requires `resume deletions` afterwards, "even if you did so during step 3". The earlier call only makes room: if it released held changes, they would be published before their cancellations could be repeated.

**Fix.** `waitForConvergence` also resumes deletions while publishers are paused, which `status` shows to a real operator. Its checks and deadlines are unchanged.

**Cost.** None.

**Test.** `TestSeedsThatFoundFaults` has the seed.
