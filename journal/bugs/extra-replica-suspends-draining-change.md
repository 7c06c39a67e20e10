# A hot correction with a draining holder was suspended for an extra replica

**Found by** an independent tester (a model) of the planner, as a lead that a developer (a model) reproduced in a planner test.

**Symptom.** A pending version had its floor, with one copy on a draining worker. Its extra replica found no space, and the change was suspended.

**Cause.** The request did not count draining holders, so it looked like one for the floor.

**Fix.** No request for a version that meets its floor with draining holders suspends a change.

**Test.** `TestChangeWithADrainingHolderIsNotSuspendedForAnExtraReplica`.
