# Open findings of v0.6.0

The README's known issues have the rest. Those marked "none yet" still need a test.

## Random clusters

17 of 6,000 seeds of `TestRandomClusters` beyond the default ones fail, at 0fedd53f or shortly after it. Any change of timing moves them.

| seeds | finding |
| --- | --- |
| 100088, 100420, 101920, 200828, 200887, 200939, 201170, 201251 | P3. The checker counts a draining operator without a copy, against `docs/parts.md`. [This rule](patches/checker-of-joins.patch) passes all eight. It is not applied, because it accepts more histories, and has no mutation test yet. |
| 100214, 100358, 100577, 101092, 102284, 102446, 103612 | P11 or no convergence. Retired parts stay for a chunk without a live whole copy and without space for one, as documented. The checkers have no such exemption. |
| 200462, 201434 | Versions stay uncollected. Not traced. |

## Smaller findings

- `TestSmallScenarioKeepsEveryPromise` failed once at a load of 200 to 300 on 32 cores. Joins yielded without limit, which is fixed. The schedulers also barely committed for 15 s, for an unknown reason.
- With an index, `chunk put` refuses a table with a column that filters cannot read. An index on a Parquet field after the 1,024th goes unused, and only `query --explain` says so.
- A body of 9 MiB for `POST /rows` gave Python's urllib a connection reset instead of the status 413.
- A row that is too long for the cache ends the sharing of its fetch: 30 readers took 31 s with a cache of 8 MiB.
- Submitting the visible bytes again as `content`, with a fresh base, creates a needless version.
- `demandQueue.mergeInserted` moves the whole queue in each step, which is 30 to 40% of planning with 5 million repairs.
- A provider's loss in `scenarios/target.yaml` leaves 5.6 million chunks below their floor when the scenario ends, so its repair times are cut off.
