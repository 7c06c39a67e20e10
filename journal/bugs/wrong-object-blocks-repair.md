# A damaged object stopped repairs beside healthy replicas

**Found by** an independent tester (a model) of the workers.

**Symptom.** With one flipped bit in the origin, and slow holders or `prefer_origin`, the replicas went from 3 to 0 while no peer was read.

**Cause.** A wrong hash from the origin ended the download, and the planner selected the origin again.

**Fix.** After wrong bytes from the origin, a worker reads only from peers, at any speed. It names the object in `suspect_objects`, as it now does for a missing one, so that a successful repair does not hide the damage. For an object that is known or reported to be wrong, the planner accepts any holder.

**Cost.** A worker still leaves a slow planned peer for the origin, so it can waste two downloads before it stays with peers. Workers of earlier releases never stay with a peer that is over four times slower.

**Tests.** `TestSlowPeerReplacesWrongObject`, `TestRepairOfAWrongObjectUsesTheSlowestHolder`, `TestObjectThatARepairHasAvoidedIsChecked`, `TestWrongObjectIsBypassedReportedAndRepaired`.
