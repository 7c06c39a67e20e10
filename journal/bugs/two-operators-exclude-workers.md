# Two operators filled the workers' memory budget

- **Found by:** an independent tester (a model) of the memory limits.
- **Symptom:** while ten workers held unfinished requests, a worker with 400 copies could not return, and chunks stayed below their floor.
- **Cause:** two operators' limits equalled the role's, and an ordinary report exceeds the 64 KiB that always pass. Two publishers or eight gateways could do the same.
- **Fix:** once a role's total is exhausted, each operator or other name has 8 MiB of a second total of 256 MiB. A deadline or a smaller limit for unary calls would not have helped, because a caller can reopen them, or use a stream.
- **Cost:** 256 MiB more for each role in the worst case. 32 colluding operators can still fill both totals.
- **Tests:** `TestMemoryBudgetBoundsOperatorsAndRoles`.
