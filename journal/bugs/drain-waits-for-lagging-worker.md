# A lagging worker postponed another's drain

**Found by** an independent tester (a model) of the planner's fixes.

**Symptom.** The drain waited 30 repair delays, and never began if the leader changed more often.

**Cause.** Since 392f86c, a drain waited for any worker of a further operator that was not lost. A lagging worker never becomes lost, and each leader restarted the time limit.

**Fix.** The worker's record holds the committed time at which its drain began (command version 3). A lagging worker counts only for the first repair delay.

**Cost.** After that, a short lag of the only further operator makes a drain repeat an operator, until a balance move corrects it. A drain from before command version 3 counts as old.

**Tests.** `TestDrainWaitsOneRepairDelayForALaggingOperator`.
