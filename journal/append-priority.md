# The priority of appends

## Problem

An append was tested against the queue of its dataset's large changes, so it waited for a reindex. All pending appends of the cluster also counted as one large change, which yields to repairs. A publisher that caught up after an outage waited for the whole mass repair.

## Rule

Appends are ranked by backlog: the pending appends of one author and dataset, plus all shorter backlogs. The shortest job goes first.

- A backlog of few chunks is a small change, as before.
- One that is under half of the known repairs precedes them, with the new reason `APPENDS`.
- One that is shorter than the other pending changes takes the download slots of large changes first, and still yields to repairs.

## Measurements

`sim`, seed 1, 500 workers, chunks of 500 MB, one run each. A bound is the bytes over the fleet's budgets.

| case | bound | before | after | cost |
| --- | --- | --- | --- | --- |
| append p99 during a reindex of 10% | | 854 s | 4.8 s; 4.0 s with the faster path of small changes | the reindex takes 1,426 s, not 1,418 |
| 1,000 appends, 8 minutes after a loss of 20% | 270 s | 2,761 s | 763 s | repair p99 3,890 s in both, against 3,090 s with the appends' bytes |
| the same after 18 minutes, once the last copies are repaired | 270 s | | 389 s | |
| 1,000 appends during a reindex | 216 s | 1,413 s | 599 s | |

On an idle fleet that backlog takes 272 s.

`scenarios/extra/backlog-during-repair.yaml` is the second case without other traffic. Its last append is served after 550 and 567 s (seeds 1 and 2), 2.0 and 2.1 times the bound. Last copies precede appends, and by their bytes they are not finished when the backlog arrives. Seed 1 has a repair p99 of 3,495 s against 3,090 s, and ends with no chunk below its floor.

**An append in parts has spares too.** During the reindex, its tail was one of 114 copies of parts on a busy worker. Over seeds 1 to 3, spares lowered the p99 from 3.9, 4.5 and 4.1 s to 2.8, 3.0 and 2.8 s. The reindex takes 1 to 3% longer. They are limited to fleets below 90% fill without a running repair: without that limit, one of two seeds of a 30% loss at 75% fill had a correction p99 of 41 s instead of 6.3 s, which was not traced.

## What failed

- **Sorting appends to the front of the queue of large changes** gave 815 s in the last case. Once eight demands wait for one site, the dispatcher continues from a rotating index, which is mostly in the reindex. I first blamed the shuffling of replicas within the queue; limiting that changed nothing. A queue of their own fixed it.
- **The priority of corrections for a whole backlog** was not built: corrections would queue behind it.
- **Preceding repairs whenever a backlog is shorter than a reindex** was not built either: two backfills would then delay every repair.

## What remains

The last case is 2.8 times its bound. Each worker first finishes up to three queued downloads of the reindex, which is 108 s; I did not trace the rest. The first and the last 66 appends of a burst count as small changes, and a correction beside them is not split, so it took up to 45 s, as before.
