# The planner's worst cases

## Problem

The [cost function](finish-time.md) met its scenarios' targets, but some random fleets stalled, and 33 of 50 had an amplification above 1.15.
Every figure is from the simulator. "Before" is 333dfb5. Lists of three are three seeds.

## Stalls

| case | cause | change | before | after |
| --- | --- | --- | --- | --- |
| fleet 47: repair p99 | only one slow joiner was of a missing operator | after 30 repair delays a repair takes any idle worker, and may repeat an operator | unfinished after 10 h | 1.9, 2.6, 2.0 h; **amplification 1.41 to 1.49** |
| fleet 9: atomic change | a mass repair filled the fast workers | repairs leave them 70% of the free space, up to 32 chunks | 1,821, 1,887, 1,798 s | 180, 204, 277 s |
| its correction p99 | | | 123, 488, 149 s | 62, 97, 62 s |
| its repair p99 | | | 37, 43, 33 min | **68, 77, 70 min** |
| reverts-on-full-disks: edit p50 | recovered workers dropped their copies, and left the others 99% full | their copies are listed again in place of fuller workers' | 1,029, 621, 204 s | 23, 18, 20 s |
| its edit p99 | | | 4,868, 2,226, 2,372 s | 1,219, **2,543**, 1,731 s |
| its atomic edit | | | 4,805, 3,800, 2,469 s | 3,070, **6,927, 3,440 s** |
| its amplification | | | 1.58, 1.31, 1.25 | 1.52, **1.88, 1.54** |
| origin-budget-slow-worker: correction p50 | a stalled download kept the share that its replacement needed | it is cancelled first | 12,931 s | 81 s |
| a worker loses each copy after confirming it | it stayed the emptiest | a loss counts as a failed download of that version | never repaired | repaired |

The full-disk scenario remains short of space: its outages take 12% of the capacity, and each relisting starts a retention on the other worker.
Where 8 of 60 workers return after 15 minutes, relisting removes every balance move, which is 38% of all bytes.

**Wrong guesses.**

- For fleet 9, the median of fast workers was only half of the cause. A weighted fill alone gave 1,815 s, and a lower limit 1,790 s: a repair's age had cancelled the whole price. With the price kept, leaving 55% instead of 70% still gave 1,182 s.
- A fill weighted by bytes falls with joiners, and slowed fleet 5's repairs from 2.0 to 2.9 h. The median weighted by capacity does not.
- Without the limit of 32 chunks, fleet 76's repairs took 1,501 s instead of 501 s, and no correction gained.
- An idle worker was first one without uploads too. The fastest worker of fleet 47 always had one, and two seeds violated P11.
- Never reusing a copy that reappears after a loss kept chunks unavailable for a retention after a volume was mounted again. It now yields only to a working download.

**Rejected:** counting retired bytes toward half of the repair headroom. The atomic edit changed by -51%, +2% and -16%, and the edit p50 about doubled.

## Bytes

**Corrections.** A worker at the top of the band sheds what it takes, so its transfer now counts twice, up to the time of a large chunk.

| fleet | amplification | correction p50, s | p99, s |
| --- | --- | --- | --- |
| 24 | 1.59 → 1.22 | **6.6 → 8.7** | 19.6 → 19.5 |
| 34 | 1.33 → 1.24 | 108 → 108 | **276 → 320** |
| 38 | 1.16 → 1.15 | **7.7 → 10.7** | 21.2 → 20.7 |
| 11, whose fast workers have five times the budget | 1.56 → 1.56 | 16.6 → 16.6 | 24.7 → 24.6 |

Four times the price, without the limit, gave fleet 24 1.09, but raised fleet 11's p99 to 82 s for 1.49.

**Repairs** cause most of the rest. A small fleet repairs in minutes on all workers, and a joiner needs hours to fill, so the bytes move twice.
A band from 0.6 to 1.25 of the mean cut six such fleets from 1.50 to 1.23 on average, with a max/mean fill of 1.13 to 1.25 and repairs up to three times as slow. It is rejected, so **1.15 is not reached on these fleets**.

**The unequal fleet of 1,000**, cut as in [its comparison](fleet-comparison.md), has 1.47 from a balanced start and 1.94 just after its load. The real 3.5 was not reproduced. The whole file has 1.63 and 1.76.
After the load, retired copies fill the fast workers, and the correction p99 is 4.4 to 6.8 s instead of 2.0 to 3.8 s. Two remedies were rejected:

| option | result |
| --- | --- |
| a load keeps near the final mean fill, also in its last downloads | 1.86 instead of 1.94; p99 2.0 to 5.4 s. It makes imports wait for balance |
| a price on a fast worker's last six chunks of space | p99 no better; p50 0.6 → 0.8 s |

## Repairs in small.yaml

Means of six seeds, of which 3 s are the repair delay:

| variant | repair p99, s | amplification |
| --- | --- | --- |
| **kept** | 5.7 | 1.10 |
| no wait for a peer, so repairs come from the origin | 4.9 | 1.11 |
| 40% of the price of fill | 5.5 | 1.12 |
| both | 4.3 | 1.13 |

Ten repairs and their ten uploads do not fit on 15 workers at once. I kept the peers, because three-sites.yaml has little margin on bytes from the origin.

## Result

| fleets | time over bound: p50, p99, max | mean amplification | fleets above 1.15 |
| --- | --- | --- | --- |
| 1 to 50, before | 1.12, 4.5, 41 | 1.31 | 33 |
| after | **1.14, 4.8, 42** | 1.29 | 33 |
| 51 to 100, before | 1.11, 5.3, 43 | 1.31 | 41 |
| after; they informed only the limit of 32 chunks | 1.11, 5.2, 40 | 1.29 | 38 |

The maximum of 42 is fleet 38's, not fleet 9's. Fleet 60's correction p99 fell from 2,676 to 250 s.
Fleet 78's atomic change still takes 1.9 h: its churn leaves every old worker 99% full.

The simulator's profile is flat, with no function above 6% by itself, and fathom.yaml still takes 10 to 12 minutes.

## Stricter checks

- An outage excuses a late read only for the time before that read began or resumed. Outages during the read counted too.
- A revert within one site may take 0.1 s more than the read of its copy. The limit across three sites remains 2 s more, of which 1.6 s are used.
