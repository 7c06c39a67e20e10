# A lost origin held every worker's budget

**Found by** an independent tester (a model) of the placement's fixes.

**Symptom.** An origin dropped off the network during a bulk import. A last copy of another chunk got its second holder after about 100 s instead of 25 s.

**Cause.** The fix of [late packets](late-packets-exceed-budget.md) reserved each interrupted range for a minute, in both directions. Every worker had requested its whole budget from that origin.

**Fix.** That reservation is removed. A cap would have kept neither the budget nor the speed of repairs.

**Cost.** Late packets can again exceed the budget for one cycle.

**Test.** `TestOriginThatDropsOffTheNetworkDoesNotHoldTheBudget`.
