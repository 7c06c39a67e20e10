# A repeated deletion undid a later move of bytes that had returned

**Found by** an independent tester (a model) of restores and upgrades.

**Symptom.** A chunk was deleted or corrected, forced back, and moved. After an in-place restore, the move and then the deletion were repeated. The deletion exited 0 and removed the chunk.

**Cause.** A version was dated by the earlier of two entries: that of its bytes, and that of its URL and format.

**Fix.** The entry of the URL and format decides, if there is one.

**Open.** An earlier release stored no URL at a removal, so there the entry of the URL may be that of a later return, and using it would refuse a deletion in its order. A URL without an entry is still dated by its bytes: dating it as new was not tried, because a repetition may name another URL.

**Regression, open.** If an earlier release removed a moved chunk, only the repetition stores the entry of its URL. After a second restore, that entry dates the move after the removal, which is refused or skipped in its order. The fix stays, because the former bug lost a chunk. Ignoring an entry of a later epoch than that of the bytes was not tried.

**Tests.** `TestRepeatedRemovalKeepsALaterMoveOfReturnedBytes`, `TestReturnFromBeforeTheUpgradeCanBeRepeatedInOrder`. Expected to fail: `TestDeletionFromBeforeTheUpgradeFollowsAMoveAfterASecondRestore`, `TestRepeatedDeletionKeepsANewURLOfDiscardedBytes`, `TestRepeatedRemovalFromBeforeTheUpgradeKeepsALaterMoveOfReturnedBytes`.
