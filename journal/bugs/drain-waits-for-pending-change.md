# A drain waited for a pending change

**Found by** a developer (a model).

**Symptom.** A draining worker with a copy of a pending change, such as a long atomic import, kept it until the change ended.

**Cause.** The planner counted that copy as one that stays. Only visible versions were drained.

**Fix.** The copy gets a replacement on a distinct operator, at the priority of a drain, and is retired once it adds no operator to the floor. Until then it counts toward the publication, and a lack of space for the replacement does not suspend the change.

**Cost.** If the change is cancelled, the replacement was downloaded in vain.

**Tests.** `TestDrainEndsWhileAChangeIsPending`, `TestDrainReplacesACopyOfAPendingVersionThatHasItsFloor`, `TestChangeIsPublishedOnADrainingHolderWithoutAReplacement`.
