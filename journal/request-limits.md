# Downloads under a store's request limit

## Problem

S3 admits 5,500 GET/s for each prefix. At 50 GB/h a worker sends 16 to 20, so about 275 downloading workers reach that limit. A throttled range backed off by itself, kept its length, and the next success reset its backoff. The archive shares the prefix by default.

The measurement has 20 workers and a hundredth of the limit, on a mock of S3 with a first byte after 150 ms. A bulk import of 100 MB chunks runs beside small appends. The machine was shared, at a load of 20 to 70 on 32 cores.

## Options

| design | budget used | requests throttled | slowest append; idle 2.5 s |
| --- | --- | --- | --- |
| v0.5.0 | 15% | 68% | 14.1 s |
| halve a limit of requests per cycle at each throttling; a range is the budget over that limit | 68% | 0.4% | 2.7 s |
| **the same, with ranges four times as long** | 78%, 69% | 0.8%, 0% | 2.9, 3.0 s |
| the same for 45 s instead of 15 | 75% | 2.3% | 4.5 s |
| no limit (not rerun) | 83% | | |

The runs of 15 s have only 14.4 s of work, of which the first 3 s are not measured, so they cannot reach 83%.

With the first design, a worker needed three halvings before its ranges were long enough. The store's tokens were exhausted by then, so some workers halved a fourth time, and the limit delayed their ranges while the store had room. In the chosen design the first throttling gives the longest ranges, which cost little. Only the third one delays a large download.

A message from the leader was not built. It would need the store's limit, which S3 changes as it repartitions, and it would come a heartbeat late. Every worker sees the throttling itself, at a rate in proportion to its requests.

## Rules

- Only `SlowDown` and status 429 count. Any other 503 is an outage, after which the full rate must return at once.
- A range is at most half of a cycle's budget, because uploads can hold the other half.
- The limit also spaces requests, which is all that helps for small chunks. Changes and unavailable chunks are exempt.
- The limit doubles every 30 cycles. Probing is therefore what throttles the archive: 5% of its requests in the long run, which its client repeats after 200 ms. A separate bucket for the archive avoids that.

## What remains

The simulator's origin has no request limit. Nothing ran on Amazon S3, R2 or Google Cloud Storage.
