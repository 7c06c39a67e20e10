# Downloads exceeded the budget

- **Found by:** an independent tester (a model) of the known issues.
- **Symptom:** 1.17 budgets arrived in one cycle after a route became shorter, and 2.0 after the budget was lowered.
- **Cause:** Ranges were requested one round trip before their budget was free ([download-budget.md](../download-budget.md)), and `worker set` returned with bytes in flight.
- **Fix:** Nothing is requested early. `worker set` waits until the bytes that can still arrive fit the new budget. A process that finds partial files requests nothing for a cycle after its first connection, which has crossed any stalled link behind its predecessor's bytes. Both cases now measure 1.00. `bench` and the audit allow n budgets in n cycles, and the core's harness again assumes an immediate answer to every request.
- **Cost:** 500 MB at 50 GB/h take 38.7, 42.4 and 46.7 s at round trips of 2, 90 and 180 ms (one run on a busy machine), instead of 38.6, 39.2 and 40.3 s. Two tests' time limits grew by one round trip for each cycle. `worker set` can wait up to 8 s for a silent source.
- **Test:** `TestBudgetHoldsWhenTheRouteShortens`, `TestLoweringTheBudgetWaitsForTheBytesInFlight`, `TestResumedDownloadWaitsACycleAfterItsFirstConnection`.
