# Extra replicas without a destination kept a hot chunk from getting any

- **Found by:** an independent tester (a model) of the planner's latest fixes.
- **Symptom:** On a fleet that was 70% full, a gateway that reached one worker read every chunk. A hot chunk then stayed at its floor.
- **Cause:** The limit on extra replicas sums their targets, including those that no worker within reach can hold. Since 58d91d3, one gateway could cause that.
- **Fix:** A chunk whose read load needs more replicas takes over such targets. Leaving them out of the sum was rejected: once space appeared, the limit would be exceeded, which shrinks all extras.
- **Cost:** The partition gets those targets back only when the limit has room again.
- **Test:** `TestUnplaceableExtrasOfAPartitionYieldToAHotChunk`.
