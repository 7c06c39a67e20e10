# A worker never left if all other holders were often silent together

**Found by** an independent tester (a model) of the planner.

**Symptom.** At a floor of 1, `worker leave` never ended beside a new holder that was paused for 5 s in every 17 s.

**Cause.** Each outage listed the leaving worker's copy again, which restarted its retention. It was then retired in favor of the same holder.

**Fix.** After such a listing, the copy of one silent holder moves to another worker. Retired copies on other workers are listed before those on draining ones.

**Cost.** One more transfer for each such chunk.

**Tests.** `TestDrainEndsAlthoughAllOtherHoldersAreOftenSilentTogether`.
