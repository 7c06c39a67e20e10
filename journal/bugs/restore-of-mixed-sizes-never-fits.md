# A restore of chunks of two sizes stayed pending

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** On workers with room for two chunks each, the restore's one change never fitted. With less capacity, it took steps and ended.

**Cause.** The choice between one change and steps counted a gap that holds the largest chunk as that many bytes, also if only smaller chunks remained for it.

**Fix.** The restore also divides the gaps into slots of each chunk's size. There must be enough for the floor of all chunks, each counted by the slots that it fills. Otherwise it takes steps. Every placement meets that condition, so it splits no change that fits. It is not sufficient: an exact answer is bin packing, and depends on the planner's order.

**Cost.** One pass over the workers for each distinct size, of which those within 1% count as one.

**Tests.** `TestRestoreCountsTheCopiesThatFitInEachGap`, `TestRestoreOfTwoChunkSizesTakesStepsIfTheGapsHoldTooFewCopies`.

**Open.** `TestRestoreTakesStepsIfNoPackingOfItsCopiesFits` is expected to fail. Five gaps of 107 bytes pass both conditions for three copies of one chunk of 54 and four of 28, but hold only 9 of the 12 small copies. A sufficient condition would split changes that fit, and was not tried.
