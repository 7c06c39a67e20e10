# Extra replicas in the idle recovery

`TestHistoryOfPartsKeepsPromises` failed in CI: three workers had downloaded 14 to 20 kB during the idle recovery, and had no new file.

**Cause.** That step assumes that nothing else causes a download. Since extra replicas follow bytes, the history's own readers do: its workers have a budget of 200 kB/s, which the planner also takes as their uplink. A build that logs each operation showed `REASON_HOT` on the assignments that I examined. The recovery forgets extra replicas, and so abandons an unfinished one. No worker downloaded a copy that it had.

At load averages of 60 to 140, 10 of 28 clusters had such downloads, and 3 failed the rule.

**Fix, in the test.** The readers stop, and the step waits until no gateway reports a read and no extra replica is missing. The assertion is unchanged. The readers then start again for a second idle recovery, so their rules cover one as before. Under readers, repeated downloads are now found only by the pinned chunk, which every worker holds.

I rejected an allowance for unfinished files, because it would also excuse a needless repair that is cancelled. A setting that limits extra replicas would have changed the replicated settings for a test's sake.

## A fault of the product in the same runs

In one of those clusters, two engine queries waited 30 s for whole copies, through two recoveries and a paused leader. The chunk had inherited extra replicas, and the logs name five workers that were joining it. They shared the uploads of the parts' holders, so none finished in the few seconds between two faults. A join that engine queries await now gets its extra replicas only after two operators have a copy. I have not reproduced that history, so this is the likely cause and not a proven one.
