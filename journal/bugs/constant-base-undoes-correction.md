# The manual's constant base undid corrections

**Found by** an independent tester (a model) of publishing.

**Symptom.** After a deletion of the tail, a periodic import got that snapshot as its `--based-on`, and replaced an earlier correction of another chunk.

**Cause.** A base covers all keys of a request, and the advice concerned one range.

**Fix.** `--after ID` counts the stamps of one change as seen. Stamps already store that ID, so only the resolver changes: the effect's base is the snapshot of its resolution. A change that never became visible is refused, because its job has not seen what the keys hold. So is a revert, which restores what others wrote.

A flag that permits all empty keys was rejected: it would bring back every chunk that was deleted earlier.

**Cost.** Once 16,384 deleted ranges are merged, their stamps name no change, and need the base of a read.

**Tests.** `TestAfterCoversOnlyTheKeysOfItsChange`, `TestDelayedEffectWithAfterIsStale`, `TestJobsThatFollowTheAdviceLoseNoUpdate`.
