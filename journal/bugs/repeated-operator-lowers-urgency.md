# A repeated operator lowered a chunk's protection, and balance starved

**Found by** a review (by a model) of the documents' promises.

**Symptom.** After a repair had repeated an operator, only a balance move corrected that. A stream of corrections, `pause rebalance` or a mass failure postponed the move without limit. If the other operator fell silent, the two copies at one operator counted as safe.

**Cause.** Urgency counted copies. The rule that lets a waiting download finish ignored balance, because its delay has no price.

**Fix.** The missing operator's copy is a repair, or a last copy while only one operator is alive. It never repeats an operator. Its queue is still served last, so that a missing operator cannot use up the work of a step. A balance download now ages like any other.

**Cost.** After about six transfers, a worker takes no further correction until its balance move is complete. `pause rebalance` no longer stops the copies that restore distinct operators.

**Tests.** `TestRepeatedOperatorDoesNotLowerTheUrgencyOfARepair`, `TestBalanceMoveEndsUnderAStreamOfCorrections`.
