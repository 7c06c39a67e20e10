# Downloads in backoff

Row 32 of the known issues of 43b8777: an origin host fails some objects with transient errors, and serves others. Their downloads were retried forever, and kept the queue slots and the `origin_budget` of changes from the same host. Only other hosts and small corrections were exempt.

The planner cannot tell a failing object from an outage of its host without trying another object. So each option is a way to try others, with a bound on the retries.

`TestFailingObjectsBlockNoImportFromTheSameHost` has six workers, and imports 30 chunks behind the failing ones. The import's bytes alone take 150 cycles, or 450 with an `origin_budget` of two workers. Cycles until it is visible:

| | 30 failing | 300 failing | 30, under `origin_budget` | 30 appends ahead of a bulk import, under `origin_budget` |
| --- | --- | --- | --- | --- |
| 43b8777 | over 600 | not run | not run | not run |
| 1. A download in backoff holds no slot. Above 128 for one host and worker, or for a share of the budget, a stalled version yields for a fixed time. | 191 | over 20,000 | over 15,000 | over 15,000 |
| 2. The version that stalled longest ago goes first. | 191 | over 6,000 | 1,145 | 1,268 |
| 3. A demand behind young stalls also counts as waiting. | 207 | 908 | 1,145 | 1,268 |

I expected 1 to suffice. But each failing version's time ended before the last had had its turn, so they rotated among themselves. With 2, the rotation kept every queue full of stalls that had not yet timed out, so the import never registered as waiting. 3 is in the code.

Not built: no limit on a worker's retries. A backfill would then move wholly into the workers' queues during an outage, and each download would poll the failing host.

Under `origin_budget`, every failing object still costs two timeouts of one share before it is known to be at fault. That is the gap between 450 and 1,145.
