# Extra replicas by bytes and refusals

## Problem

Extra replicas followed reads per second, and started at 63 times what three home uplinks can send in answers of 256 KiB. A crowd on a chunk in parts failed for 100 s.

## Design

Gateways report reads, hits, bytes and refusals for each version and part. The planner converts bytes into the read rate that needs as many replicas, so the rest of its rules stay.

- One version should take 60% of a holder's upload limit. Once a tenth of its reads are refused, the bytes that its holders do send replace that limit, which most volunteers do not state.
- One gateway's bytes alone add no replica. A download or a scan ends before a copy of 500 MB would.
- Hits add no replica, but order repairs.
- A new last chunk gets the rate of the chunk before it once it is visible. Giving it extras while pending would make each append wait for the slowest of more downloads.

## What each step gained

800 queries/s of one part, without the cache; single runs at a load of 200 to 500. My first guess was that parts needed extras of their own. They already had their chunk's target, but nothing reviewed them when it rose.

| | the part's holders | failures | the last one |
| --- | --- | --- | --- |
| before | 4 after 85 s | 42 to 46% until then | 110 s |
| a busy part is reviewed | 6 after 15 s, then no more; 3 at the join | 18% | 98 s |
| it also overtakes the join, and the join waits for its extras | 13 after 14 s | 4.8% | 10 s |
| the same, with the limit on growth below | 9 after 14 s | 4.6% | 12 s |
| a report's window ends after 2 s if reads are refused; two runs | 9 after 12 and 14 s | | 10 and 12 s |
| extras of a refused version come from the origin; three runs | 9 after 6 to 7 s | | 4, 6 and 6 s |

I expected the reports to be the delay. A trace showed the target rising after 4 s, and twelve copies then sharing the three saturated holders for 5 s, until their ranges timed out. The price of the origin is one download for each extra replica.

In the flash crowd without the cache, all queries succeed 10 s after its start with an upload limit, and 99.8% from 20 s on without one.

## What remains

It overshoots. That crowd needs about 10 replicas of its 8 MiB and got 19 to 24, because the first report covers only a part of its window, and understates the uplink. Bytes now triple the serving replicas at most, which bounds the waste for a large chunk, but not for one that is copied between two reports. Site quotas still count only reads.
