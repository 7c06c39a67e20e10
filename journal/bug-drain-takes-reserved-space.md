# A drain took the space of a pending change

**Found by** an independent tester (a model) of the planner.

**Symptom.** A worker was drained during an import that fitted only with that worker's copies. The replacements filled the other disks, and the import was suspended and lost its copies.

**Cause.** [Replacements of pending copies](bug-drain-waits-for-pending-change.md) ignored the reservations of started changes.

**Fix.** While any space is reserved, such a replacement needs space beyond the reservations and the headroom.

**Cost.** In a nearly full fleet, the drain waits until the change's replicas are assigned.

**Test.** `TestDrainLeavesTheSpaceThatAPendingChangeHasReserved`.

**Open.** Reservations are a sum over the fleet, so a replacement can still fill the one operator that the change needs (`TestDrainLeavesTheSpaceThatAPendingChangeNeedsAtOneOperator`, expected to fail). Reservations by operator were not tried.
