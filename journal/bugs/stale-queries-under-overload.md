# An overloaded gateway started stale queries

- **Found by:** an independent reviewer (a model) of the tests' history.
- **Symptom:** An admitted query had waited up to 64 ms, or 543 ms with long answers. The test's limit had been raised from 50 ms.
- **Cause:** An overloaded queue was bounded by its length and 500 ms, and served in order.
- **Fix:** A query that has waited 50 ms is refused if a newer one of its client can take the slot. The queue is half as long. Only 16 such refusals in a second prolong the overload. Newest first was tried, and failed: each rise of the limit admitted queries of up to 546 ms.
- **Cost:** None beyond the noise. The table has three alternating runs of `proxies overload --duration 8s`, together with [the other changes of the gate](gateway-short-of-cpu.md). The host withheld much CPU time in the first run of each.
- **Test:** `TestOverloadStartsFreshQueriesAndEndsWithinASecond`, `TestOverloadKeepsTheGoodputAndEndsWithinASecond`, `TestOverloadEndsDespiteShortBursts`. `TestHeavyExcessIsRefusedEarly` is restored too, and needed no fix.

| answer, load | goodput before, % | after | longest recovery before, s | after |
| --- | --- | --- | --- | --- |
| 1 KiB, 1.5 times | 96, 82, 73 | 62, 70, 74 | 2.5 | 1.9 |
| 1 KiB, 3 times | 49, 64, 79 | 61, 73, 69 | 0.1 | 0 |
| 1 KiB, 9,000 connections | 128, 64, 63 | 60, 72, 70 | | |
| 8 MiB, 1.5 times | 124, 85, 82 | 75, 94, 98 | 1.4 | 0.2 |
| 8 MiB, 3 times | 98, 76, 102 | 98, 104, 92 | 1.2 | 0.3 |
| 8 MiB, 9,000 connections | 86, 86, 84 | 90, 89, 104 | | |

## The limit during and after an overload

The earlier test also required the minimum limit under overload, and a settled gate a second later. `TestOverloadKeepsTheMinimumLimitAndSettlesWithinASecond` restores both, and failed for three causes:

- The limit's lower bound included the answers of 10 ms. It no longer does while the next client is overloaded.
- Any running query kept the upper bound above the minimum. It is now four times the running queries.
- An overload ended a second after its last refusal. That is now 850 ms.

In one simultaneous run of `proxies overload --duration 8s` on a shared machine, the six goodputs were 6,637, 7,216, 8,145, 85, 84 and 76 answers a second before, and 6,345, 7,457, 7,716, 85, 81 and 72 after.
