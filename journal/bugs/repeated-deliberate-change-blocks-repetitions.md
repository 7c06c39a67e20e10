# A repeated revert blocked the later repetitions of its range

**Found by** a developer (a model), with seeds 6780 and 6820 of `TestRandomClusters`. Seed 9129 showed the case of two restores.

**Symptom.** After an in-place restore, the discarded changes were repeated in their order. Those that followed a revert, or a change with `--force` or `--expect`, were refused.

**Cause.** Nothing recorded that a discarded change was deliberate, so its repetition counted as new. It also overwrote the date of its contents' first run, which a second restore needs.

**Fix.** Each addition and deletion of a deliberate change leaves a tombstone for that occurrence of its contents. After a restore it takes the date of a discarded occurrence, unless it undoes something later than that. Otherwise it is new. That date has its own key, which the next restore discards.

**Cost.** One tombstone for each chunk of a deliberate change. A new deliberate change that equals the discarded one, at its position in the order, counts as its repetition: the requests are the same. A deliberate change from before command version 3 has no tombstone, so its repetition counts as new.

**Tests.** `TestDiscardedDeliberateChangeCanBeRepeatedInOrder`, `TestDeliberateChangeIsNewUnlessItRepeatsOneInOrder`, `TestRepeatedRevertKeepsTheOrderForAnotherRestore`, `TestSeedsThatFoundFaults`.
