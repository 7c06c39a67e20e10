# A drain waited for a download that kept failing

- **Found by:** an independent tester (a model) of the planner's latest fixes.
- **Symptom:** A partitioned site had two workers. One was drained, and the other reached no source, so the drain did not end.
- **Cause:** Since 06e3915, the drain waited for any download within the site's reach, without a limit.
- **Fix:** It does not wait for a worker that has a penalty, nor for over 30 repair delays. A timer repeats the decision.
- **Cost:** The site's reads of those chunks fail until a replacement is complete.
- **Test:** `TestDrainAwaitsNoStalledReplacementWithinAPartition`.
