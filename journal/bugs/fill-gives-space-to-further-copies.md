# A fill gave its space to further copies, and published chunks without one

**Found by** an independent tester (a model) of the fixes to fills.

**Symptom.** With 8 chunks, space for 12 copies and slow downloads, four chunks got three copies each. The others were published without a copy, and `restore` exited 0.

**Cause.** Each priority has its own download slots. While first copies waited for theirs, further copies took the space, and the fill took that for a full fleet.

**Fix.** The fill tells the planner the size of the first copies that it awaits and that are unassigned. No further copy is assigned unless the rest of the free space covers those, and the largest once more for each worker, for fragmentation. Deferring further copies whatever the space would stop repairs while the origin is down.

**Cost.** On a nearly full fleet, repairs wait for the assignment of the fill's first copies.

**What remains.** The reservation ends with the fill. Ordinary repairs may have the same inversion, which was not tested.

**Tests.** `TestFillReservesSpaceForFirstCopies`.
