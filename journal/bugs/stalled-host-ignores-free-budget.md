# After a stall, changes waited for origin_budget that was unused

- **Found by:** an independent tester (a model) of the planner's latest fixes.
- **Symptom:** After a 10 s origin outage during a drain or a bulk import, an append took 115 s instead of 2 s. A regression of dfa6b9b.
- **Cause:** A demand that waited for busy workers counted as waiting for `origin_budget`, so the stalled host's downloads yielded to it for a `repair_delay`.
- **Fix:** Only a demand that `origin_budget` blocked within the last three heartbeat intervals, or two cycles, counts. An urgent request's search omits workers without a share, so it is repeated without that limit to find the cause.
- **Cost:** That second search, after a stall. While other hosts' versions do exhaust the budget, a stalled host's changes can still wait for a `repair_delay`.
- **Test:** `TestStalledHostDelaysNoChangeWhileOriginBudgetIsUnused`, `TestPeerCopiesDelayNoCorrectionAfterAnOriginOutage`.
