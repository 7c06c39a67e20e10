# Sites and peers in the planner

## Sites

The earlier planner guessed sites from the order of registration. Now each labelled site has a quota of each chunk.

I rejected a plain price on a repeated site. With shares of 45, 35 and 20%, it would push the smallest site to the top of the band, and let that site's joiners take the repairs that keep the second one complete. So the full price applies only if a site lacks its quota, and a quarter of it for a repeat.

A gateway reports 64 versions at a time, and 3% remote reads need about the top 2,000 to 5,000. The planner sums the reports of a small site for five repair delays, by chunk and not by version. A chunk is popular from 16 reads and 2 to 4 times the median, so a uniform load moves nothing. three-sites.yaml has 2.7% remote reads, for 0.3 TB of balance moves.

Misplaced replicas are found by a scan of bounded speed that stops after a clean pass. A task for each would have held most of the catalog after labelling.

**Wrong guess.** A site move first had to leave its destination within the band. A small site then filled to just below the level at which it sheds, and never exchanged a chunk again.

## Peers

An upload charges the holder's budget. On three-sites.yaml, corrections alone are about 12% of the bytes, so the target of 15% from the origin leaves almost nothing for repairs whose two holders are both busy.

| option | outcome |
| --- | --- |
| use the origin at once | not built: an estimated 5 to 8% of the repairs |
| share a busy holder | not built: it delays two downloads, and those queued behind them |
| reserve the holder for the expected interval, and wait up to 1.25 transfers in the scheduler | chosen: 13.4% from the origin, and a repair p99 of 223 s |
| and deduct that wait from the price of a fuller worker | 13.9% and 212 s (seed 1) |

A mass repair skips peers once its bytes exceed that wait at the fleet's whole budget: operator-loss.yaml takes 1,350 s (p99), against 1,443 s at b376605.

## Failing workers

A change fails on the word of six operators. Workers that lie stay empty, and so are every version's cheapest destinations; after three failures the next workers are therefore drawn at random. Letting the leader hash the object instead would not cover invalid rows.

A failure is a penalty and no exclusion, because an outage of the origin hits every worker. For the same reason, failures count as one until some worker has succeeded in between.
