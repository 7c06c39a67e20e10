# Changes waited for an hour on full disks

**Found by** earlier simulations; see [the planner's worst cases](../planner-worst-cases.md). The question was whether a fleet that is 75% full is affected.

Each row has atomic edits of 120 chunks and their reverts, on two or three seeds.

| simulated fleet | slowest correction | slowest atomic edit or revert | slowest repair |
| --- | --- | --- | --- |
| 100 workers of 200 GB, 75% full, 5% churn an hour | 38 s | 39 s | 379 s |
| reverts-on-full-disks.yaml with 3,600 chunks: 75% full | 317 s | 494 s | no sample |
| that file unchanged: 86% full, and outages take 12% | 1.2 h | 1.4 h | no sample |

**Cause.** In the last row, repairs fill the remaining disks. A correction then needs space that only the end of a retention frees, and an earlier drop would break the grace window. A revert needs no space, since it links retained copies, but both the state and the worker charged each link in full.

**Fix.** From command version 3, the state charges nothing for a copy that an upgraded worker can link, until the linked copy is gone. The worker charges each inode once, also after a restart, and still refuses a download that replaces a failed link and does not fit. A change that links its whole floor starts without free space, within [limits](links-overcommit-fleet.md). The simulator's disks now have hard links.

| reverts-on-full-disks.yaml, its own seed | before | after |
| --- | --- | --- |
| slowest correction | 3,058 s | 1,156 s |
| slowest revert | 1.14 h | 424 s |
| slowest atomic edit | 1.20 h | 1,412 s |
| bytes moved for changes | 553 GB | 222 GB |

The remaining waits are shorter than a retention. New bytes need space, and the working disks are 98% full.

The random fleets 47 and 78 were not run again. Fleet 5, of ten workers that are 67% full, has a repair p99 of 2.2 h for another reason: a crash loses about 295 GB, and all budgets together move 162 GB/h, so no plan takes under 1.8 h. `TestRepairTimeOfASmallFleetIsNearTheBoundOfItsBudgets` checks that ratio.

**Cost.** One `lstat` for each copy at a worker's start.

**Tests.** `TestRevertFromRetainedCopiesNeedsNoFreeSpace`, `TestLinkIsChargedOnlyWithoutItsBase`, `TestLinkedCopiesAreChargedOnce`, `TestFailedLinkIsNotDownloadedBeyondCapacity`, `TestRestartChargesEachInodeOnce`.
