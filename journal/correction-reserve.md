# A reserve of disk space for corrections

## Problem

Changes left 2% of the fleet for repairs, but repairs left nothing for changes. After a loss on a full fleet, third replicas took the last space, and wrong rows were served until workers joined.

All figures are from `sim`: seed 1, 500 workers of 200 GB on three sites, chunks of 500 MB, 125 corrections an hour, one run each. Other changes made a correction about 0.6 s faster between the first and the last rows.

## Rule

Each disk keeps its share of the corrections' rate times the retention, at most 2%. A disk for 100 chunks or more keeps at least one chunk. Only last copies, parts, joins and small corrections that grow by at most 1/16 may use that space.

- **On each disk, not in the fleet.** Joiners hold most of a fleet's free space, so a sum is satisfied while every other disk is full. Parts need a hundred workers, and an edit needs its own holders.
- **One whole chunk.** At 125 corrections an hour the share is 0.1 GB a disk, which holds no chunk. It also protects the first correction after a quiet time.
- **The rate counts at a change's start.** Counted at submission, a change that could never fit raised the reserve, and blocked appends.
- **A new leader derives the rate** from the replaced versions within their retention. Nothing is added to the log.

## What each step gained

| step | 90% full, 10% lost: correction p99; chunks below the floor after 60 minutes | 97% full | 75% full, 30% lost, 140 minutes |
| --- | --- | --- | --- |
| before | over 2,292 s; 2,814 | 48 s | 1,686 s; 19,287 |
| the reserve, and no headroom for corrections and their parts | 3.8 s; 3,535 | 3.6 s | 998 s; 19,245 |
| lost workers' listed replicas take no space from a correction | | | 1,071 s; 19,357 |
| last copies leave the corrections' part while another worker has room | | | 86 s; 19,422 |
| parts also if no worker offers a whole copy; a start does not wait for three free slots at once | 3.2 s; 3,537 | | 37 s; 19,374 |
| joins wait behind parts in the queue of small changes | | 3.2 s | 5.0 s; 19,354 |

On a full fleet, joins wait minutes for the few workers with space, and the dispatcher examines only eight blocked demands before it skips ahead; that is what the last row removes. Other changes had meanwhile lowered the 37 s to 16 s.

A fixed 1% of each disk, the prototype, had 3.8 s and 4,837 chunks in the first case. The repairs of these cases do not fit, so they have no bound. Where they fit (20% lost at 75%), the reserve changed no figure: repair p99 3,479 s against a bound of 2,820 s.

**Last copies cannot simply come first.** With 19,000 chunks at two replicas, each further crash makes 290 last copies. They took the whole reserve within the hour, for a gain of seven minutes, once. They now leave the rate's part, 0.05% of the capacity, as long as some worker has room for them elsewhere. A chunk without any reachable copy takes everything.

## The reserve no longer shrinks

On real processes, four full workers of 13 MB served five and seven corrections in two runs, and then none. There were two leaks.

- **A correction frees its space on other disks than it took it from,** and repairs took whatever exceeded one disk's share. Now a disk keeps up to four times its share while the fleet's sum is short. Without a limit, a few joiners would hold the whole reserve, where neither parts nor edits can use it.
- **The correction of a chunk below its floor takes three copies and frees two.** It now starts only if one retention's corrections still fit afterwards, on enough operators. Otherwise it waits for capacity, like any growth.

Two ways to publish that correction anyway were not built, because each breaks a promise that the state checks: to publish it with two copies (P3), or to retire a replica of another chunk that has only its floor.

With both rules, and other changes of the same day, seed 1 has:

| case | correction p99, before; after | chunks below the floor, before; after |
| --- | --- | --- |
| 90% full, 10% lost | 4.2; 3.8 s | 3,533; 3,553 |
| 97% full, 10% lost | 79; 4.3 s | 16,510; 16,593 |
| 75% full, 30% lost | 7.6; 6.3 s (seed 2: 3.8 s after) | 19,301; 19,370 |

The last case is sensitive to any change of timing: with [spares for appends](append-priority.md), seed 1 has 10.8 s and 19,350 chunks.

**Two attempts failed.**

- In the last case, last copies leave about 20 disks with free space, so parts queue on those. Stopping them at half of the reserve changed no figure of seed 1, because they still take it once no other space is left.
- Seeds 2 and 6 of `small-full-fleet.yaml` have a p99 of 43 and 67 s. A backlog there counts as a burst, and loses the reserve. Giving it the reserve left 38 and 53 s, with a repair p99 of 56 and 90 s: the retired copies of one retention take 200 of the 220 to 245 MB beside the listed ones.

On real processes at a load average of 100 to 200, seeds 1 and 3 of that scenario had a p99 of 5.0 and 16 s, against 4.5 and 5.6 s in `sim`.

## What remains

- Appends grow the data, so they wait on a full fleet: 2,257 s in the first column, as before.
- `small-full-fleet.yaml` has 2 to 4% of free space after its bursts, about 1 MB on each worker, and a chunk of 4 MB waits for deletions. Starting it at once, and taking each slot as it is freed, changed the p99 of seeds 1, 3, 4 and 5 from 4.6, 10.7, 3.5 and 4.5 s to 4.6, 5.7, 3.5 and 4.5 s, and the worst case from 21 s to 13 s. Before the reserve, seeds 1 and 3 had 4.8 and 6.4 s. On real processes, one run of seed 1 had a p99 of 4.8 s and a worst case of 19 s, at a load average of 70 to 200. Seeds 2 and 6 have, in `sim`, a p99 of 44 to 76 s, before and after.
