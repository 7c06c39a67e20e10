# A drain took the space of a pending change

**Found by** an independent tester (a model) of the planner.

**Symptom.** A worker was drained during an import that fitted only with that worker's copies. The replacements filled the other disks, and the import was suspended and lost its copies.

**Cause.** [Replacements of pending copies](drain-waits-for-pending-change.md) ignored the reservations of started changes.

**Fix.** While any space is reserved, such a replacement needs space beyond the reservations and the headroom.

**Cost.** In a nearly full fleet, the drain waits until the change's replicas are assigned.

**Test.** `TestDrainLeavesTheSpaceThatAPendingChangeHasReserved`.

## At one operator

**Cause.** Reservations are a sum over the fleet, so a replacement could still fill the one operator that the change needed.

**Fix.** The planner also sums, for each k below the floor, the missing replicas that k operators cannot take. If the space outside the k emptiest operators is no larger, a replacement goes only to one of those k, or to an operator with space beyond every incomplete chunk that it lacks. Dividing the reservation by the floor was rejected: it underestimates the need once a fast operator is ahead.

**Check.** In 432 random tight fleets with a drain during a change, 98 changes were suspended before the fix and 75 after it. A planner without any replacement suspends 74, because the drained worker's own space is missing. No change that was published before stayed pending.

**Cost.** If only the change or the drain fits, the change now wins: 19 drains waited for capacity instead of 7. A drain also waits for space that a stalled change may need.

**Tests.** `TestDrainLeavesTheSpaceThatAPendingChangeNeedsAtOneOperator`, `TestDrainUsesAnOperatorThatThePendingChangeNoLongerNeeds`.
