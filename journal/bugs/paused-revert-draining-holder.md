# A revert waited for paused downloads if a holder was draining

**Found by** an independent tester (a model) of the planner's fixes.

**Symptom.** The revert stayed pending, although three workers held its bytes.

**Cause.** No draining worker may build a copy, because that prolongs its drain.

**Fix.** During the pause, a draining holder links the copy if the floor needs it.

**Cost.** Its drain has one more replica to move after the pause.

**Tests.** `TestPausedRevertLinksOnADrainingHolder`.
