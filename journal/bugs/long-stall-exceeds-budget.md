# A long stall of the link doubled the budget

- **Found by:** an independent tester (a model) of the fixes to workers and origin objects.
- **Symptom:** After a link held all packets for 11 s, up to 1.96 budgets arrived in one cycle.
- **Cause:** The bytes of a cancelled range were assumed to arrive within a cycle or a round trip.
- **Fix:** If a range fails after two cycles without a byte from any source, the worker closes its idle connections, and requests nothing until one cycle after the next connection. While another source delivers, the link counts as working, because a silent origin must not stop other downloads. Then only the silent source's ranges wait for that cycle, and a late reconnection charges its missing bytes again.
- **Cost:** One cycle after each such stall.
- **Test:** `TestRangeAfterAStallWaitsOneCycleOnItsConnection`, `TestRangeAfterAStallOfOneSourceWaitsOneCycle`, `TestLateConnectionChargesTheBytesOfAStallOnce`.
- **Later:** A path that holds only some connections has [its own note](late-packets-exceed-budget.md).
