# Three expected failures of admission have no fix

**Found by** an independent reviewer (a model) of the eased tests. Each demands the opposite of a test that passes, for the same input.

**A mild excess.** `TestMildExcessIsRefusedOnlyOnceItHasAccumulated` sent 120% of the capacity, and demanded a refusal between seconds 4 and 8. `TestMildExcessQueuesForAtMostFiveSeconds` sends the same load with the same timeouts, and forbids one for 28 s. The first was wrong: no query has waited over 1.4 s by then, the manual promises no such refusal, and `TestTemporaryMildExcessIsServed` shows that such an excess can end without any. It is deleted. Its check still runs where a timeout calls for an early refusal, in the three tests `TestMildExcessIsRefusedSoon...`. `TestBacklogIsRefusedAtTheFullRate` adds a bound on the refusals' delay, which [found a bug](backlog-refused-slowly.md).

**An excess of 50%.** `TestTemporaryExcessOfHalfTheCapacityIsServed` sends it for 6 s, and forbids refusals. `TestOverloadKeepsTheGoodputAndEndsWithinASecond` sends it for 10 s, and demands that from second 5 on no admitted query has waited 50 ms. The first 6 s are the same input, except that the second test has the longer query timeout. At second 5, 2,500 queries are queued. In arrival order they have waited up to 1.7 s, so one test needs their refusal, and the other forbids it. Only newest first escapes that, and it [failed](stale-queries-under-overload.md) [twice](../admission.md#what-failed). The gate keeps the quick refusal that the manual promises, and the first test stays an expected failure.

**The backlog of an outage.** In `TestRefusalsEndWithinASecondOfAnOutageWithoutSpareCapacity`, the queue holds 10.4 s of work when the outage ends, the query timeout is 10 s, and the load stays at the capacity. So the backlog never shrinks, and no order starts every query in time. To pass, the gate must refuse those queries during the outage, before it knows that some cost twice as much as others. Refusing at 2/3 of the timeout instead of 3/4 does pass, but refuses 3,086 queries instead of 2,809, and a costlier backlog would fail it again. It was not kept, and the test stays an expected failure. `TestBacklogOfAnOutageWithoutSpareCapacityLosesOnlyQueriesThatCannotStartInTime` shows that each refused query has used up its time.
