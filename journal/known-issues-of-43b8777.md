# What became of the 52 known issues of 43b8777

Rows are numbered in the order of that release's README. Quoted names are cases of the catalog's `TestOrderOfCommands`. "Stated" means that the behavior is unchanged, and a doc describes it. Except in row 38, its test is expected to fail.

| row | subject | outcome | test |
| --- | --- | --- | --- |
| 1 | rerun on another machine | a conflict | `TestRerunOfAnUnrecordedCommandOnAnotherMachineKeepsLaterChanges` |
| 2 | publisher's clock | a conflict; no clock orders commands | the same; `TestHistoryKeepsPromises` with `-wrong-clocks` |
| 3, 4 | changed `--replace` | a conflict | the test of row 1 |
| 5, 6 | order during an upgrade | the client refuses an earlier leader, and stamps apply afterwards | `TestReleasedLeaderRefusesEveryChangeOfThisClient`, `TestRerunsOfEarlierJobsUndoNothing` |
| 7 | submission in transit | a conflict | `TestSubmissionInTransitKeepsACorrection`, `TestStalledCommandKeepsALaterCorrection` |
| 8 | leader's clock | as row 2 | those of row 7; `TestHistoryKeepsPromises` |
| 9, 11, 17, 21 | corrections, cancellations, revocations and retention after all disks are lost | the archive keeps them | `TestRecoveryLosesNothingThatWasAcknowledged` |
| 10 | repetition after a restore | a restore discards nothing, and a repetition needs a new base | `TestRestoreIsAnOrdinaryChangeOfEachDataset` |
| 12, 20, 22 | numbers after restores | epochs come from seals | `TestRecoveriesThatShareNoNodeRepeatNoNumber` |
| 13 | reverted machines | no acknowledged change is lost, and [no earlier version is served](witness-committee.md) | `TestRewoundMachinesLoseNoChange`, `TestRewindWithoutAnyWitnessServesNoOldVersion` |
| 14 | colluding holders | workers set no root | `TestOnlyTheOriginSuppliesAMissingRoot` |
| 15 | change IDs after all disks are lost | the archive keeps them | `TestChangeIDKeepsItsMeaningAfterTheLossOfEveryDisk` |
| 16, 33 | gateway without schedulers | the lease; with `allow_stale=true`, no worker refuses | `TestGatewayThatMissesACorrectionAnswersOnlyWithAllowStale` |
| 18 | expiry by a slow clock | stated in `security.md` | `TestSlowClockWithoutAMajorityRefusesExpiredCredentials` |
| 19 | a token's clock | stated in `security.md` | `TestTokenCreatedWithASlowClockLastsItsLifetime` |
| 23, 24, 25 | failed links | **open**; they need relays | in the README |
| 26 | hard links | files are named by content | `TestFormat1IsMigratedToOneIntactFile`, `TestFileIsChargedOnceUntilItsLastRecordIsRemoved` |
| 27 | drain with one operator | stated in `planner.md` | `TestDrainEndsWithOneRemainingOperator` |
| 28 | drain during a migration | stated in `planner.md` | `TestDrainEndsDuringAMigration` |
| 29 | former key field | the conversion makes such versions opaque | `TestRepairIgnoresAKeyFieldThatChangedBeforeTheUpgrade` |
| 30 | late packets | stated in `worker.md` | `TestLatePacketsOfAnAbandonedRangeFitTheBudget` |
| 31 | all disks stall | stated in `planner.md` | `TestStallOfAllDisksBeyondRepairDelaysDuplicatesNoDownload` |
| 32 | failing objects | a download in backoff holds no slot. Under `origin_budget`, another import still takes 1,145 cycles instead of 450 | `TestFailingObjectsBlockNoImportFromTheSameHost` |
| 34 | engine answers computed twice | no backup without agreement | `TestEngineAnswersThatWaitUnreadAreComputedOnce` |
| 35, 41 | workers of earlier releases | they are refused | `TestNodesOfEarlierReleasesAreRefusedWithTheUpgradeStep` |
| 36 | mild overload | stated in `gateway-api.md`; `--queue-timeout` bounds the wait | `TestMildExcessIsRefusedOnlyOnceItHasAccumulated` |
| 38 | modified workers | test reads find one that refuses or trickles. One that serves short reads and stalls long ones is stated in `security.md` | `TestWorkerThatServesOnlyAuditsStaysQuarantined`, `TestOnlyAWorkerThatFailsMostTestReadsForTheRepairDelayIsReported` |
| 39, 40 | starved gateways | fair shares | `TestNoFloodRefusesTheOnlyReadOfAnotherGateway`, `TestNeitherOverloadNorAnEmptiedDiskQuarantinesAWorker` |
| 42 | backlog without spare CPU time | stated in `gateway-api.md` | `TestRefusalsEndWithinASecondOfAnOutageWithoutSpareCapacity` |
| 43 | short overload | stated in `gateway-api.md`; see [why the detector stays](queue-timeout.md) | `TestTemporaryExcessOfHalfTheCapacityIsServed` |
| 44 | wrong `blake3` | the repetition is refused, and `--supersede` replaces the change | `TestRequestWithAnotherRootOrURLDoesNotShareAPendingFailure` |
| 45 | two failed commands | intended: the second has not seen the first, so it is a conflict | "of two failed jobs, the first rerun wins" |
| 46 | forced former bytes | skipped with `--skip-conflicts` | "changed manifest skips a failed chunk whose range was restored" |
| 47 | a revert waits for a hash | only for a root of an earlier release whose object was never verified | `TestRevertKeepsARootUnlessItMayComeFromVotes` |
| 48 | follower's clock | no clock orders commands | `TestHistoryKeepsPromises` |
| 49, 50 | repetitions from before an upgrade | as row 10 | `TestRollbackIsAnOrdinaryChangeOfTheKeysThatDiffer` |
| 51 | retry in an outage | accepted | "correction that failed in an outage follows the rerun of its predecessor" |
| 52 | wholly skipped import | there are no markers | "wholly skipped import leaves no trace" |
