# Two sites without workers got no usable extra replica across a failed link

- **Found by:** an independent tester (a model) of the planner's latest fixes.
- **Symptom:** A site with three of five gateways reached 4 of 12 workers, and the other site the rest. Up to half of the chunks stayed unreadable at the first.
- **Cause:** Once most of the fleet's gateways reported the failure, all sites without workers shared one set of unreachable workers, which held every worker.
- **Fix:** A partitioned site always has its own set.
- **Cost:** Each such site has to find the unreachable workers by itself.
- **Test:** `TestMajoritySiteWithoutWorkersHasItsOwnPartition`.
- **Open:** When the larger site reaches 8 workers, [the smaller one loses all reads](majority-removes-minority-workers.md).
