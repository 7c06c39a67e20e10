# Download budget

[ranges-in-flight.md](ranges-in-flight.md) has since replaced the single range and the sizes chosen here.

## Problem

Bytes requested but not yet received, plus bytes received in the last cycle, must never exceed
B = rate x cycle. A correction must still be visible within 1.25 x size / rate at 80 ms round trips.

Under that rule a byte occupies the budget from its request until one cycle after its receipt. So
the best ratio for a long download is 1 + (round trip + time on the link) / cycle. A token bucket
does not implement the rule: a full bucket plus its refill passes 2B in one cycle.

## Options

All figures are from `TestThroughputIsCloseToBudget`: virtual time, 1 s cycle, 80 ms round trips.
Each cell is time over size / rate, with the number of requests. A chunk is 36 B, except in the last
column, which has ten chunks of 3.6 B.

| Accounting | Smallest range | Unlimited link | Link 10 x rate | Link 2 x rate | Ten chunks |
| --- | --- | --- | --- | --- | --- |
| At the end of a range | B/16 | 1.055 (36) | 1.155 (36) | 1.555 (36) | 1.055 (44) |
| As bytes arrive | B | 1.055 (36) | 1.155 (36) | 1.555 (36) | 1.175 (40) |
| As bytes arrive | B/4 | 1.055 (36) | 1.352 (88) | 1.347 (126) | 1.085 (43) |
| As bytes arrive | **B/8** | 1.055 (36) | 1.086 (170) | 1.188 (216) | 1.055 (44) |
| As bytes arrive | B/16 | 1.055 (36) | 1.086 (170) | 1.212 (307) | 1.055 (44) |
| As bytes arrive | B/32 | 1.055 (36) | 1.086 (170) | 1.213 (309) | 1.055 (44) |

Accounting as bytes arrive changes nothing on a fast link, where a download still takes one request
per cycle, which the simulator needs. On a slower link it splits the budget into staggered ranges
without any estimate of the link's speed.

## Wrong guesses

- I started with B/16, assuming that smaller ranges are always faster. A chunk has one range in
  flight, so each range costs a round trip of link time, and B/16 lost to B/8 on the slow link.
- B/4 on the 10 x link is worse than not splitting at all (1.352 against 1.155). I did not trace
  why; budget left over below the threshold is the likely cause.
- The first version let a download from a peer request all of B. Two workers that download from
  each other then have no budget to answer, until both time out. I found this by reading, and
  requests to peers are now limited to B/2 outstanding (`TestStalledPeerLeavesBudgetForUploads`).

## Choice

A ledger of receipts with a resolution of cycle / 64, in which a bucket expires with its last byte.
Ranges are as large as the free budget, and at least B/8 unless they end the chunk.

- A failed or cancelled range is charged in full, because unread bytes may have crossed the network. They stay charged for two cycles: with one, the simulator measured up to twice the budget on the wire when they arrived late and the next range early.
  A refused connection or an error status is charged nothing, so a failing download does not slow
  the ones behind it.
- Downloads take free budget the moment it appears, so uploads to peers would starve. While both
  have demand, each is entitled to half.
- After a change of `cycle` the worker waits one cycle, as after a start: the ledger covers only the
  old window.

Not built: several ranges of one chunk in flight. It could bring the 2 x link from 1.19 toward 1.1,
and would help a link no faster than the budget, at the price of tracking holes in partial files.

## Verification

`TestRandomHistories` checks the rule from the driver's own record of bytes, at every request and
upload, across restarts, timeouts and cancellations. It fails when the wait after a start is removed,
and when interrupted ranges are not charged.

## Long round trips, and limits that change

Tests with a round trip of three cycles, and with a change of `cycle` or budget in mid-range, found two defects:

| case | bytes in one cycle, over the budget | fix |
| --- | --- | --- |
| a cancelled range, then a range from a nearer source | 2.0 before the first byte, 1.2 after it | the charge lasts for the range's own time to first byte; before that byte, for the origin's previous one, or else for the range's timeout |
| `cycle` lowered to a tenth | 2.0 on a link at twice the rate | the ranges in flight are cancelled. A lower budget already did that, through its new session |

With one source the wire was never over the budget, because the next range is as late as the cancelled one.

My first fix charged every range without a first byte for its whole timeout. That blocked the budget for 9 s, not 2 s, after an early cancellation, and an existing test caught it.
The same tests showed that later receipts joined the bucket of the late bytes and stayed charged with it; the ledger now inserts in time order.

Cost, in `sim` on seeds 1 to 7 of chaos.yaml: the correction p99 moves by at most 0.2 s. The repair p99 is the same on three seeds, and 0.3, 0.9, 1.0 and 4.0 s longer on the others, from 10.6 to 13.4 s.
The likely cause, not traced, is a cancelled range with an unknown round trip. small.yaml does not change; fathom.yaml was not repeated.

Not covered: a restarted process does not know what its predecessor had in flight, and waits one cycle whatever the round trip.
`TestDownloadFromAPeerKeepsBothBudgets` counts bytes in a relay between two real workers, with the low budget on each side in turn.

## A server's delay can vanish

Ranges were requested ahead by the lowest response delay, which includes the origin's time to first byte. When that fell from 300 ms to zero, as with a cache that gets warm, the origin sent 1.90 budgets in one cycle. The excess was believed to be at most half: wrong, because a whole budget can expire within one lead.

| Option | Result |
| --- | --- |
| request at most B/2 early | bounds the excess at half for 0.04 to 0.4 s a chunk in virtual time, but still breaks P5, and doubles the connections of a low budget |
| a small receive window | not built: a window is credit like a request, and bytes that the kernel drops have crossed the wire |
| **credit only the kernel's minimum round trip** | 1.000 budgets after steps from 150, 300 and 600 ms to zero |

A request on a connection with a shorter round trip waits for the difference. Only a route that becomes shorter under an open connection can now deliver early.
Behind a TCP proxy, and outside Linux, little or no round trip is known, so the budget idles for a whole response delay in each cycle.

The price is one time to first byte in each cycle. `BenchmarkDistantDownload`, both builds side by side on a busy machine, in seconds:

| Round trip, first byte, link / budget | Response delay | Round trip only |
| --- | --- | --- |
| 2, 50, 9 | 37.4 | 38.9 |
| 90, 50, 9 | 38.1 | 39.8 |
| 180, 50, 9 | 39.7, 39.7, 40.8 | 41.4, 41.4, 42.2 |
| 180, 50, 1.5 | 40.8 | 44.0 |
| 180, 200, 9 | 40.3 | 47.2 |

The target of 40 s is missed at 180 ms. A longer `cycle` divides that price.

## The limit

Let an answer take d, and never less than m. If the delay falls from d to m, one cycle C receives the requests of C + d - m. So no schedule of requests can
keep every sliding cycle within B at more than B per C + d - m. B is 13,888,888 whole bytes, so the last 32 bytes of 500 MB need a 37th round, and the time is 36 (C + d - m) + d.

| Reading of P5, with a server delay of 50 ms | 2 ms | 90 ms | 180 ms |
| --- | --- | --- | --- |
| consecutive cycles of the worker's clock; a sliding cycle can then hold 2 B, which the simulator's check rejects | 36.1 | 36.1 | 36.2 |
| **every sliding cycle, with m the network's round trip** | 37.9 | 37.9 | 38.0 |
| every sliding cycle, even if the route shortens to nothing | 37.9 | 41.2 | 44.5 |

So 40 s at a distance and safety against a shorter route exclude each other. The fault remains, and is now bounded: a range starts early only while the bytes requested early are within
rate x round trip. Before, a whole budget could be early. `BenchmarkShortenedRoute` lowers 180 ms in mid-download. Peak over B, of which up to 0.005 is framing:

| New round trip | Before | Now | Bound before; now |
| --- | --- | --- | --- |
| 120 ms | 1.005 | 0.999 | 2; 1.24 |
| 90 ms | 1.002 | **1.010** | 2; 1.24 |
| 2 ms | **1.129** | **1.080** | 2; 1.24 |

I expected more from the old build. By then its ranges had spread over the cycle, and their slow pacing was a margin.

## The checks, compared with b376605

- The simulator's check is unchanged.
- The benchmark's check was believed to be weaker, because it counts only transfers wholly inside a window. For downloads it was not: each is one instant, that of its request.
  `TestEveryDownloadCountsAtItsRequest` compares it with the release's rule on random histories, with patches and peers.
- Uploads, which the release did not count, lasted from request to arrival, so a delayed burst could pass. The relay now records when a connection was last idle.
  Counting at the arrival would be simpler, but a stalled observer would then cause violations. A source behind a fault proxy keeps the longer interval.
- The core's harness was weaker. It again assumes an immediate answer, unless a test states a network round trip. It also checks each arrival, and counts proofs.

| Deliberately wrong worker | Result |
| --- | --- |
| 1.25 budgets, on small.yaml | 36 violations |
| uploads three budgets at once in every fourth cycle, during an origin outage | 4 violations; found without the idle times too |
| 1.01 budgets; credit for the server's delay; uncharged proofs | each fails at least two tests of the core |

The real worker has no violation on small.yaml, nor on chaos.yaml at half its length and 200 queries/s, before and after these changes.
