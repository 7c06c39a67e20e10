# The planner's heuristics, switched off one at a time

## Problem

The planner had 8,300 lines, and one type with about 280 methods that could touch any field. Most heuristics answered one run, before parts existed. Nobody knew which still mattered.

## The split

`Planner` now has 22 methods, and passes events to twelve components; its package comment lists them. The accounting of workers is the package `fleet`.
The calls were almost acyclic already. The few upward ones became two interfaces and two functions. After each of the two steps, 21 scenarios gave the same report as before, apart from wall times.
`fleet.Node` still has some fields that only the balancer writes, and the other components share one package.

## Method

A build of 78237401 had a switch for each of 123 heuristics, and recorded which ones a run reaches. Each switch ran the planner's tests and the short scenarios that reach it, with three seeds.
Those without a clear effect then ran 3 to 10 seeds of further scenarios, modelled on the one that had motivated them. Fleets have at most 1,000 workers.
A figure counts as moved if its mean differs by over 2.5 standard errors and by 3%, or by 1% for amplification and fill. With so many comparisons, some listed figures are noise.
Arrows go from with to without, and times are in seconds. "Runs" counts those in which any figure differs at all. Constants were not varied.

## Deleted

| heuristic | runs | figures that moved |
| --- | --- | --- |
| `build-tolerance`: a measured build is late after three cycles, sooner than a download | 7 of 29 | none |
| `disk-speedup`: a disk without a report is four times as fast as its link | 0 of 18 | none |
| `drain-fleet-space`: a drain leaves the fleet's space for missing replicas; the rule for each operator covers that | 0 of 0 | none |
| `growth-margin`: 15% more extra replicas than the reads need | 20 of 23 | hot-chunks: GB from the origin 0.182 → 0.161; hot-corrections: GB from the origin 0.795 → 0.738 |
| `hot-headroom`: a hot replica goes to a worker with unused query capacity | 31 of 33 | none |
| `idle-capacity`: the mean fill omits empty, unusable workers | 5 of 46 | none |
| `inflow-observation`: a new leader waits before it fills joiners | 16 of 46 | none |
| `join-awaits-extras`: a join waits for its extra replicas | 14 of 16 | hot-corrections: whole copies p99 31.3 → 23.5; hot-corrections: correction p50 1.14 → 0.873 |
| `parts-first`: parts precede whole copies in the scheduler's queue | 18 of 51 | interrupted-corrections: joiner fill p50 37 → 41.5 |
| `popular-hysteresis`: a chunk that a site holds stays popular at half the reads | 5 of 9 | none |
| `publish-awaits-extras`: a ready change waits three cycles for its extra replicas | 9 of 14 | hot-corrections: failed queries 880 → 723 |
| `skip-failed-operator`: a balance step skips an operator after one failed search | 10 of 15 | none |
| `spare-usefulness`: no spare that would queue or finish late | 37 of 38 | spares: burst p99 64 → 48.1 |
| `spares-last`: spares follow all floors in their queue | 21 of 32 | none |

Together, in 223 runs, they made one figure worse: `spares` takes 3% more from the origin, and its burst p99 falls from 64 to 44 s. `hot-corrections` gains: correction p99 9.9 → 7.3 s, amplification 8.75 → 8.18.
The final code passed 8,000 further seeds of `TestRandomClusters`. It is 141 lines shorter. It also lacks the growth margin of a site's quota, which had no switch; one test pinned that margin.

## Kept for a figure or a test

| heuristic | runs | largest effects | without it |
| --- | --- | --- | --- |
| `age-deduction` | 39 of 52 | long-churn: repair p99 242 → 251; churn: repair p99 271 → 284 |  |
| `aged-second-order` | 42 of 52 | long-churn: repair p99 242 → 252 |  |
| `append-burst` | 24 of 24 | load: correction p50 5.1 → 464; load: whole copies p99 1,877 → 1,404 | `TestCorrectionOvertakesABurstOfAppends` fails |
| `assignment-delay` | 15 of 15 | churn: correction p99 5.9 → 8.32; isolation: amplification 1.59 → 1.65 | `TestCorrectionAvoidsAWorkerWhoseAssignmentsArriveLate` fails |
| `await-operator` | 1 of 3 |  | 2 tests fail |
| `change-tail-priority` | 33 of 43 | mixed: whole copies p99 400 → 80.2; atomic: amplification 1.11 → 1.09 |  |
| `cohorts` | 11 of 15 |  | `TestWorkersThatJoinTogetherGetOneReplicaOfACorrection` fails |
| `common-overrun` | 22 of 33 |  | 2 tests fail |
| `correction-burst` | 7 of 36 | mixed: whole copies p99 326 → 64.6; mixed: burst p99 212 → 53.1 | `TestBurstOfCorrectionsDelaysNoOtherAuthor` fails |
| `correction-spares` | 35 of 51 | spares: amplification 1.08 → 1.06; no-parts: amplification 1.15 → 1.13 | 2 tests fail |
| `disk-hang-delay` | 3 of 6 |  | `TestHungDiskIsRepairedAfterRepairDelayExceptForLastCopies` fails |
| `drain-operator-space` | 0 of 0 |  | `TestDrainLeavesTheSpaceThatAPendingChangeNeedsAtOneOperator` fails |
| `extra-reduction` | 0 of 0 |  | `TestExtraReplicasYieldSmallWorkersBesideALargeOne` fails |
| `extra-space-claim` | 0 of 9 |  | `TestExtraReplicasYieldTheirSpace` fails |
| `failing-lower-priorities` | 0 of 15 |  | `TestRetryingBulkDownloadsBlockNoRepairOrCorrection` fails |
| `failure-penalty` | 11 of 33 |  | 3 tests fail |
| `fill-price` | 43 of 52 | unequal-1000: repair p50 15.4 → 13; unequal-1000: GB from the origin 1.04 → 1.14 | `TestRepairsGoToTheJoinerAndTheDeadReplicaStaysListedMeanwhile` fails |
| `flapping` | 0 of 0 |  | `TestWorkerThatIsMostlyDownIsReplaced` fails |
| `free-build-cycles` | 15 of 16 | edits: GB from the origin 273 → 312; edits: amplification 0.504 → 0.556 | `TestLargeEditSplitsOnlyTheChunksThatLoseAWorker` fails |
| `free-join-build` | 10 of 13 | edits: amplification 0.504 → 0.513; edits: whole copies p99 76.2 → 84.5 |  |
| `free-seconds` | 52 of 69 | load: amplification 1.22 → 1.2; atomic: whole copies p99 409 → 451 |  |
| `further-destinations` | 16 of 27 |  | `TestBalanceContinuesIfTheEmptiestWorkersCannotReceive` fails |
| `further-sources` | 11 of 27 |  | `TestBalanceContinuesIfTheFullestWorkersCannotShed` fails |
| `hot-site-quotas` | 3 of 3 |  | `TestExtraReplicasGoToTheSiteOfTheReads` fails |
| `inflow-wait` | 53 of 55 | join: max/mean fill 1.08 → 1.01; join: joiner fill p50 0 → 4,641 |  |
| `inherit-cooling` | 6 of 12 | hot-corrections: max/mean fill 1.44 → 1.36 | `TestExtraReplicasFollowTheReadsOfACorrectedChunk` fails |
| `inherit-extras` | 12 of 12 | hot-chunks: correction p50 0.57 → 0.202; hot-corrections: amplification 8.75 → 4.89 | 3 tests fail |
| `inherited-overrun` | 1 of 12 |  | `TestProgressDuringAFailoverInEachSecond` fails |
| `interleave` | 24 of 24 |  | 2 tests fail |
| `join-from-origin` | 9 of 9 |  | `TestJoinReadsTheOriginOnlyDuringAMassRepair` fails |
| `keep-download-at-site` | 0 of 6 |  | `TestDownloadAtALackingSiteContinuesAfterASpareHasOvertakenIt` fails |
| `large-change` | 24 of 27 | interrupted-corrections: repair p50 16 → 17; mixed: whole copies p99 326 → 64.6 | 5 tests fail |
| `large-free-share` | 9 of 48 | fleet-9: joiner fill p50 1,060 → 708; fleet-9: amplification 2.01 → 2.17 |  |
| `largest-first-in-burst` | 39 of 77 | burst: burst p99 37.8 → 58.1; mixed: correction p50 3.03 → 3.19 |  |
| `largest-first-in-change` | 24 of 29 | large-atomic: burst p99 85.5 → 117; large-atomic: amplification 1 → 1.02 |  |
| `late-parts` | 23 of 27 | sites: correction p99 7.46 → 11.3; churn: correction p99 5.9 → 10.1 | `TestPartWhoseWorkersAllStallIsReplacedWithinCycles` fails |
| `late-split` | 32 of 36 |  | 6 tests fail |
| `loading-free-share` | 9 of 30 | fleet-9: amplification 2.01 → 2.16 |  |
| `long-stall-limit` | 1 of 33 |  | `TestLongStallOfAllDisksDuplicatesNoDownload` fails |
| `loss-spares` | 4 of 10 |  | `TestAtomicChangeEndsAlthoughItLosesAReplicaInEveryTransferTime` fails |
| `lost-copies` | 2 of 3 |  | `TestOneMisreportingWorkerCannotPostponeAChangeOrARepair` fails |
| `mass-repair-origin` | 25 of 39 | mass-repair-32: repair p99 503 → 1,005; mass-repair-32: GB from the origin 166 → 71 | `TestMassRepairUsesTheOrigin` fails |
| `measured-rate` | 47 of 51 | no-parts: correction p99 41.6 → 55.2 | 2 tests fail |
| `median-fill` | 59 of 64 | long-churn: repair p99 242 → 302; churn: repair p99 271 → 301 |  |
| `min-large-replicas` | 8 of 12 |  | 4 tests fail |
| `most-read-first` | 15 of 15 |  | 2 tests fail |
| `near-peer` | 6 of 6 |  | `TestDrainCopiesFromTheNearestHolderUnlessTheOriginIsPreferred` fails |
| `operator-spread-admission` | 0 of 0 |  | 2 tests fail |
| `origin-share-release` | 3 of 3 | origin-budget-slow-worker: whole copies p99 370 → 5,299; origin-budget-slow-worker: correction p99 482 → 14,062 | 3 tests fail |
| `overdue` | 18 of 30 | interrupted-corrections: joiner fill p50 37 → 42.3; isolation: correction p50 9.05 → 10.6 | 5 tests fail |
| `overtake-one-retention` | 6 of 6 |  | `TestSeedsThatFoundFaults` fails |
| `part-site-price` | 6 of 6 | three-sites-36: remote reads 0.0001 → 0.00881; three-sites-36: whole copies p99 97.6 → 114 |  |
| `part-spares` | 18 of 18 | unequal-1000: amplification 2.5 → 2.28; unequal-1000: GB from the origin 1.04 → 0.802 | `TestRewriteIsVisibleThroughPartsAndThenJoined` fails |
| `parts-avoid-busy` | 49 of 57 | unequal-1000: amplification 2.5 → 2.39; unequal-1000: whole copies p99 5.89 → 10.4 |  |
| `parts-in-turn` | 51 of 54 | interrupted-corrections: whole copies p99 22.5 → 29.1 |  |
| `peer-wait` | 26 of 27 |  | `TestRepairsWaitForAHoldersBudgetOnlyUntilATimeout` fails |
| `penalty-handover` | 1 of 6 |  | `TestPenaltySurvivesFailovers` fails |
| `pending-part-origin` | 37 of 48 | sites: correction p99 7.46 → 10.1; churn: correction p99 6.51 → 7.68 |  |
| `periodic-comparison` | 41 of 73 | origin-budget-slow-worker: correction p99 494 → 3,663; origin-budget-slow-worker: GB from the origin 118 → 122 |  |
| `pool-build-rate` | 13 of 13 | edits: correction p50 3.09 → 3.97; edits: amplification 0.504 → 0.516 | `TestDiskWithoutAReportedRateIsExpectedToBeLikeItsPool` fails |
| `popular-chunks` | 3 of 3 | sites: remote reads 0.0367 → 0.0747 | `TestSmallSiteGetsTheChunksThatItReadsMostButNoneForAUniformLoad` fails |
| `preemption-cost` | 33 of 36 | interrupted-corrections: repair p99 20.3 → 33.2; three-sites-36: whole copies p99 97.6 → 142 | `TestLastCopyPreemptsNoChangeWhileAWorkerIsIdle` fails |
| `preemption-limit` | 4 of 9 |  | 2 tests fail |
| `prefer-download` | 0 of 0 |  | `TestOneMisreportingWorkerCannotPostponeAChangeOrARepair` fails |
| `promote-downloads` | 19 of 27 |  | `TestDownloadsArePromotedOneByOneWhenTheLastCopyIsLost` fails |
| `random-draw` | 1 of 3 |  | `TestFailingWorkersFailNoValidChange` fails |
| `relay-domain` | 0 of 0 |  | `TestNoRelayCarriesEveryReplicaOfANewChunk` fails |
| `relisting` | 16 of 24 | join: GB moved 261 → 473 | 2 tests fail |
| `reordered-due-times` | 40 of 48 |  | `TestRepairsGoToTheJoinerAndTheDeadReplicaStaysListedMeanwhile` fails |
| `repair-free-share` | 7 of 42 | fleet-9: burst p99 750 → 2,265; fleet-9: repair p99 4,685 → 2,888 | `TestMassRepairLeavesFastWorkersSpaceForCorrectionsUntilItStalls` fails |
| `replacement-backoff` | 20 of 24 | interrupted-corrections: joiner fill p50 37 → 43 | `TestOutageOfTheOriginFailsNoChangeAndBlamesNoWorker` fails |
| `required-operator` | 0 of 0 |  | `TestFastWorkersLeaveSpaceForTheChunksThatSlowOnesNeedThemFor` fails |
| `reserved-chunk-limit` | 6 of 42 | fleet-76: repair p99 574 → 1,645; fleet-76: amplification 2 → 1.86 |  |
| `resume-behind-blocked` | 12 of 24 |  | `TestFailingObjectsBlockNoImportFromTheSameHost` fails |
| `retry-emergencies` | 1 of 3 |  | `TestFreedSpaceGoesToAnUnavailableChunkBeforeAChange` fails |
| `shedding-price` | 20 of 34 | fleet-24: amplification 2.01 → 2.34 | `TestOnlyALargeCorrectionGoesToFastWorkersThatWouldShedIt` fails |
| `site-moves` | 3 of 3 | sites: remote reads 0.0367 → 0.0641; sites: correction p99 7.46 → 8.71 | 2 tests fail |
| `site-price` | 17 of 21 | three-sites-36: remote reads 0.0001 → 0.0236; three-sites-36: amplification 0.988 → 1.31 | 6 tests fail |
| `slow-peer` | 21 of 30 | unequal-1000: repair p99 21.3 → 24.9; mixed: correction p99 217 → 232 |  |
| `split-ignores-build-queue` | 15 of 21 | large-edit: GB from the origin 62.2 → 170; large-edit: burst p99 33.5 → 44.8 |  |
| `split-load-limit` | 9 of 9 | small: whole copies p99 8.05 → 11; interrupted-corrections: amplification 1.3 → 1.36 | `TestNothingIsSplitUnderAHighLoadOfCorrections` fails |
| `split-repair-limit` | 3 of 3 |  | `TestPartsTakeAFixedShareOfAMassRepairInAnyFleet` fails |
| `split-retry` | 3 of 6 |  | `TestNewLeaderSplitsOnceEnoughWorkersHaveReported` fails |
| `stalled-repair` | 0 of 0 |  | 2 tests fail |
| `stalled-shares` | 3 of 3 |  | 4 tests fail |
| `start-timeout` | 1 of 3 |  | `TestHolderThatNeverCompletesItsInventoryIsReplaced` fails |
| `starved-claim` | 0 of 0 |  | 2 tests fail |
| `straggler-race` | 32 of 33 | interrupted-corrections: whole copies p99 20.7 → 44.1; small: whole copies p99 8.05 → 10.5 | 2 tests fail |
| `stragglers` | 49 of 51 | no-parts: repair p99 303 → 365; no-parts: GB from the origin 378 → 366 | 8 tests fail |
| `stream-limit` | 3 of 6 |  | `TestPausedDownloadsDoNotKeepHeldChangesFromStarting` fails |
| `suspension-backoff` | 0 of 0 |  | `TestRandomClusters` fails |
| `tie-weight` | 36 of 36 | interrupted-corrections: max/mean fill 1.19 → 1.44; interrupted-corrections: amplification 1.3 → 1.68 | 6 tests fail |
| `transfer-share` | 9 of 9 | three-sites-36: amplification 0.988 → 0.864; three-sites-36: max/mean fill 1.25 → 1.26 | 2 tests fail |
| `two-chunk-band` | 12 of 18 | interrupted-corrections: amplification 1.3 → 1.46; interrupted-corrections: repair p50 16 → 16.7 |  |
| `unreliable-holder` | 0 of 0 |  | `TestDrainEndsAlthoughAllOtherHoldersAreOftenSilentTogether` fails |
| `urgent-reviews` | 3 of 36 |  | `TestSmallChangeDoesNotWaitForTheReviewsOfALargeOne` fails |
| `waste-price` | 48 of 67 | no-parts: amplification 1.15 → 1.17; unequal-1000: repair p99 21.3 → 20.4 |  |
| `weighted-median` | 32 of 64 | fleet-9: correction p50 6.2 → 7.37; fleet-9: joiner fill p50 1,060 → 769 |  |

Several of these are trades, and not gains. `change-tail-priority` shortens a large change by 6%, and its parts then wait longer for their joins. `correction-spares` lower the correction p99 of `spares` from 53 to 44 s, at two standard errors.

## Kept without evidence

No figure moved and no test failed. They state a documented limit, or guard against stalls that these runs are too few to meet. Six of them also ran 800 random clusters, without a failure.

| heuristic | runs | kept for |
| --- | --- | --- |
| `bulk-free-share` | 0 of 36 | the simulator has no bulk changes; `loading-free-share` uses its value |
| `bulk-headroom` | 3 of 39 | documented limit |
| `keep-inherited-pair` | 5 of 21 | progress (P11) in a rare case |
| `move-leaves-blocked-space` | 0 of 6 | progress (P11) in a rare case |
| `object-stall-yield` | 0 of 0 | progress (P11) in a rare case |
| `overdue-fill` | 8 of 15 | bounds the time to fill a joiner, which exceeds these runs |
| `repair-headroom` | 3 of 39 | documented limit |
| `shuffled-repairs` | 46 of 52 | progress (P11) in a rare case |
| `stalled-slots` | 1 of 9 | progress (P11) in a rare case |
| `suspend-younger` | 0 of 3 | progress (P11) in a rare case |
| `urgency-ends-backoff` | 1 of 9 | a last copy waits for no backoff |

## Joins yield below 48 workers

Every alternative is worse somewhere, so the threshold stays. Means of 30, 5, 4 and 4 seeds:

| rule | `small`: correction p99 | 32 workers in a mass repair: repair p99; whole copies p99 | 120 in a mass repair: whole copies p99 | 120 under churn: whole copies p99 |
| --- | --- | --- | --- | --- |
| **the threshold** | 1.79 | 499; 315 | 135 | 93 |
| never yield | 3.47 | 530; 86 | 135 | 93 |
| always yield | 1.79 | 499; 315 | 681 | 185 |
| yield, except in a mass repair | 1.79 | 530; 81 | 116 | 157 |
| yield for one `repair_delay` | 3.30 | 522; 198 | 209 | 185 |
| workers run joins after corrections, and before repairs | 2.03 | 530; 86 | 135 | 93 |
| yield while corrections need 10% of the budget | 2.27 | 530; 86 | 135 | 93 |
| the same at 5% | 1.85 | 530; 86 | 135 | 93 |

The last is the closest, but it is another threshold, and lengthens a small fleet's repairs by 6%.

## Wrong guesses

- I expected to delete a third. After the first round, 48 heuristics had no effect and no failing planner test. Most showed one only in the right scenario or in another package's tests:
  both orders by size do nothing on 120 workers, and save 27 to 35% on 600.
- `periodic-comparison` moved nothing in 67 runs, and passed 800 random clusters. Only the joint run included `origin-budget-slow-worker`, whose correction p99 rose sevenfold. `parts-in-turn` returned for the same reason.

## Runs at full size

The joint run had no fleet of Fathom's size. On the final code, only `f1-join` was repeated, for 3 hours: 2.84 TB moved, and every joiner was filled in 2.5 hours.

`dense` finished for the first time, at 4ff24188, with seed 31 on four cores of a loaded machine, in 56 minutes. Its change of 100,000 chunks took 130 s. Corrections took 2.6 s at the median, 12.5 s at the p99 and at most 102 s, and the repair p99 was 2,149 s.
There was no violation or wrong answer. Of 294,088 sampled queries, 106 failed from overload.
