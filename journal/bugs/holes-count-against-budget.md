# The benchmark counted holes of partial files against the budget

**Found by** one run of `TestChaosScenarioKeepsEveryPromise` in about eight.

**Symptom.** `budget_exceeded_on_disk`: a worker's files grew by 353,792 bytes in 23 ms with a budget of 300,000, while the logs of the origin and the peers showed at most 1.000 budgets. The history was lost.

**Cause.** The scanner took a partial file's size for its downloaded bytes. If a source refuses the first ranges of a download, their budget is free at once, because no byte was sent. The download waits for its last range before it probes another source, so a more urgent one takes that budget. When the last range arrives, the size jumps over the hole. The worker kept its budget.

**Evidence.** An unchanged worker, whose origin answered one range with 503 and delayed the next, gave "394464 bytes in 25.905ms with a budget of 300000" after it had received 131,964 bytes. That the lost run took this path is an inference: 353,792 is a multiple of the row size, like the parts and the ranges of a join, and the scenario submits corrections beside joins at that time. One file alone cannot do it, because its gaps are requested first. The scenario has no patches, and a run of it had no equal parts, so no local build was miscounted. Six minutes of shortened scenarios with 90 to 120 restarts a minute did not repeat the failure.

**Fix.** Generated data has no zero byte, so the scanner counts the other bytes of a partial file. Each byte now counts when it is written, which also catches a burst that fills a hole. The checker is unchanged, and capacity still counts sizes. `SEEK_HOLE` was rejected, because it rounds to blocks and workers use exactly their budget.

**Cost.** The scanner reads each partial file from its first hole on, but only its last 16 MiB. A hole before that counts as written, as all did.

**Test.** `TestBudgetOnDiskCountsExactlyTheWrittenBytes`, which also plants an excess of one byte.
