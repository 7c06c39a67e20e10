# Destinations by finish time

## Problem

The planner of commit b376605 ([planner.md](planner.md)) took the emptiest worker within a deadline based on the median worker, from 30 tiers. On unequal workers the fast ones idled, and changes waited for the fill band. That commit is the baseline. Every figure here is from the simulator.

## Design

One cost, in seconds: finish time, plus the delay of preempted downloads, plus the price of a later move (`planner/cost.go`).

- **Search.** I estimated a scan of 20,000 workers for each replica at 37 ms a cycle. Instead, workers are pooled by site and by rate (within 19%), with one heap for each reason. The price of fill does not depend on the chunk, so a heap's order holds for every request.
- **The price pivots on the median fill, not the mean.** Joiners pull the mean down. With a band around the mean, fast workers would sit at its top, take every repair and shed it again.
- **Short queues.** I rejected assigning a whole change at once: joiners would get none of it. With short queues a slow worker either idles or takes the last chunk, so the part of its transfer that the rest of the queue outlasts is free.
- **Ageing** is a limit on each worker: after six transfers of one priority, one of a lower priority must finish. Raising a download's reason instead would have counted drains as repairs. A large change's last downloads do get the priority of a correction.
- **Stragglers.** Each download has a due time, and is compared with the best other worker once it will miss it, and every two transfers. That one rule replaced those for slow, stalled and preempted downloads. The time since a worker's last completion counts whatever progress it claims.
- **Operators' space.** Fast workers can fill up before a slow operator has its share, and leave the last chunks too few operators. `findRequiredOperator` checks the fluid feasibility condition.

## What each step gave

Scenarios with 20 gateways and one seed, unless marked as full.

| step | by itself |
| --- | --- |
| first version, mixed-volunteers | correction p50 78 → 8.8 s, p99 249 → 24.5 s; burst p99 253 → 55 s; **repair p99 621 → 2,838 s** |
| a worker that ageing has closed is skipped | repair p99 2,838 → 595 s; the simulator also gained peers in between |
| the time waited is deducted from the price of fill | 50 min of fathom: repair p99 211.5 → 195.7 s; amplification 1.16 → 1.20 |
| a busy peer is not taken for a slow link; a begun repair costs a whole move to duplicate | the same run: amplification 1.20 → 1.12 |
| a burst's largest chunks go first | burst p99 on random fleets 3, 28 and 30: 134 → 107, 189 → 158 and 49 → 33 s; p50 **61 → 85, 78 → 101** and 18 → 19 s |
| rejected: its smallest first | p99 136, 203 and 60 s; p50 75, 88 and 22 s. A worker runs one commit's downloads by ID, which spoils the gain |
| no interleaving of replicas near a change's end | atomic change on fleets 3 and 30: 101 → 86 and 73 → 43 s; on fleet 21, **53 → 65 s**. The free time doubled in the same step |
| the band is at least two chunks wide | three-sites-36: balance moves 47 → 21 GB (upper side) → 1 GB (both) |

**Wrong guess.** "If the cheapest worker's queue is full, wait" is right only if a full queue is a long one. A joiner that ageing had closed was still the cheapest, and held up every repair of the fleet.

**Wrong guess.** I tuned on copies with a settling time of 10 minutes. The full fathom.yaml had an amplification of 1.169 on seed 3, against 1.117: once churn stops, balance moves fill the joiners. They now wait two fill times for repairs to do so, instead of 1.5 to 1.75, and a drain waits twice as long for a joiner. That gives 1.111, and a joiner p99 of 5.7 h instead of 5.5 h. Most of that gain is moves that are postponed beyond the run, and saved only if the churn resumes.

## Random fleets

`go run ./internal/lab/sim/randomfleets`: 50 fleets, 59,895 changes, time over the lower bound.

| planner | p50 | p99 | p99.9 | max | unfinished |
| --- | --- | --- | --- | --- | --- |
| b376605's, with the earlier worker | 1.63 | 8.40 | 70.1 | 1,644 | 28 |
| cost function, bursts in submission order | 1.13 | 3.58 | 7.84 | 47 | 0 |
| **final**: largest first | 1.12 | 4.46 | 9.05 | 41 | 0 |

The causes in the four fleets that I traced:

- The highest ratio is a correction that overlaps an atomic change, and waits for it. The bound ignores that.
- The bound of a burst's k-th change is that of its k smallest. Largest-first is worse by this measure, and better in seconds at the p99. I chose the seconds.
- In fleet 9, the fast, small workers were 95% full after a mass repair, and a large change avoided them for 1,858 s. Repairs now leave 40% of a worker's remaining free space, and a large change 20% instead of 50%. **That failed:** its highest ratio only fell from 14.6 to 13.8, probably because the limit is relative to the median fill, and those workers are the majority.

## Cost

Corrections go to the fastest workers, which then shed. Where corrections are most of the traffic, amplification rises: from 1.01 to 1.31 on fleet 30, and from 1.01 to 1.56 on fleet 11. A single correction also waits behind a burst of corrections, as before.
