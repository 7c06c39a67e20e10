# Tests that changed with v0.5.0, and leads that remain

Independent testers (models) read the changes of the first three sections, except where the third says otherwise. [known-issues-of-v0.5.0](known-issues-of-v0.5.0.md) has the state of each open bug.

## Looser

| test | change and reason |
| --- | --- |
| `TestRecordsShareOneWriteUntilACheckpointIsDue`, `TestWriterFindsEachCorruptedObjectWithBoundedRequests` | 3 requests instead of 2, and 30 instead of 20, for the floor's GETs. |
| `TestArchiveOnServers` | A repetition may mask an injected failure of a read or a listing. |
| `TestReleasedClientAppendsAndExpects` (renamed), `TestReleasedClientShrinksAChunkOnlyWithForce`, `publishCorrection` | Old clients add `--expect`, because `force` sets no base. |
| `TestEngineQueryEndsUnderContinuousCorrections` | It must pass now, but its scheduler lists whole copies at each replacement. |
| `checkVersionReads` of `e2e/history` | A chunk in parts must be readable only if each part has an intact holder. The history no longer checks a replaced version's `Chunksched-Snapshot`; the audit does. |
| the planner's `CheckSettled` | It allows the origin shares of finished downloads, so it would pass one that is never released. |
| `TestAgreementDoesNotWaitForAPausedWorker` | Its paused worker also ignores probes. |
| `FuzzVisitMembersAgreesWithTheStandardLibrary` | It maps lone surrogates first, because the standard library has the defect. |
| `getBaseBounds` of `e2e/history` | `--expect` has a base for each slot, as in the product: more conflicts are valid, and fewer writes. |
| the simulator's `checkJoin` | With fewer operators than the floor, it requires each of them, and still the floor of copies. |
| the excuses of `e2e/history` | They name only a chunk's own holders, but an engine query of a chunk in parts is excused by the faults of one whole copy and of as many other workers as it could have waited for. |
| `TestEngineRequestOutlastsATemporaryLinkFault`, `TestAnswersOfDifferentEnginesAreNotSpliced` | They allow the further requests of a detour and of a failover. |
| `TestSchedulersAtUnknownAddressesNeedAnAdministratorAndFenceTheFormerOnes`, `TestSecondUpgradeRefusesTheArchiveOfAnAbandonedOne` | They run `recover` before a listing, which now waits for the workers. |
| `TestLeasesAreRenewedThroughoutAnArchiveOutage` | Its workers restart; their reboot is an expected failure of its own. |
| `TestRevertedObjectIsHashedBeforeItsPublicationOrElseAfter` | After 5 s, a revert needs only its objects' sizes. |
| the benchmark's load | It records `Chunksched-Newest-Snapshot` where an answer has it, and then not `Chunksched-Snapshot`, which the audit checks. |
| the relay's fixture; the manifest of `e2e/migration_test.go` | An idle interval of an hour; the column `validated_keys`. |
| `TestArchiveAddsTwoWritesToABurstOfCorrections` (renamed), the three users of `publicationSeconds`, `TestRevertWithinOneSite` | The simulator's latencies allow the archive write that precedes a publication: 0.1 s more within one site. |
| `TestSilentScanLastsWhileItsGatewayIsHealthy` | Between rows, its gateway sends keep-alive markers. The two tests of `Chunksched-Instance` went with that header. |
| `TestMildExcessIsRefusedOnlyOnceItHasAccumulated` (deleted) | It demanded a refusal that `TestMildExcessQueuesForAtMostFiveSeconds` forbids for the same input. |
| `TestPutOfAConversionCannotLoseMostRows`, `TestImportOfAConvertedChunkCannotLoseMostRows`, the audit's `correctUnreachableChunk` | They pass the flag that the stricter guards now require. |
| `TestUnreadableReplacedObjectDelaysNoChangeForEver`, `TestParquetWithUnderHalfTheBytesIsPendingOnlyAfterItsRowsHavePassed` | They also stop the worker, whose copy now gives the row count. |

## As strict, or stricter

- Archive: `TestDamagedOrForeignArchiveIsRefusedAndUnchanged`, `TestCollectionDuringALoadIsNoDamage`.
- Bases: every raw request with `Force` now has `BasedOn`. `TestOrderOfCommands`, `TestRerunOfAnUnrecordedCommandOnAnotherMachineKeepsLaterChanges`, `TestConflictNamesTheKeysTheSnapshotAndTheAuthor` (renamed), `TestFrozenHashRefusesTheSameBytesWithoutABase`, `TestSubmissionInTransitKeepsACorrection`, `TestSecondEditOfOneSnapshotIsAConflict`, `TestPendingChangeIsSharedOrSupersededAndStaysCancelled`, `TestAbandonedDeletionSparesTheNextDataset`, `TestReleasedLeaderRefusesEveryChangeOfThisClient`.
- Recoveries: `TestSchedulersAtUnknownAddressesNeedAnAdministratorAndFenceTheFormerOnes`, `TestRestartedWorkersRevealARollbackToEveryRecovery`, `TestRestoredClusterWelcomesOnlyForeignNodesWithoutChunks`, `TestEmptySchedulersDoNotPassForTheLostCluster`, `TestChangeIDKeepsItsMeaningAfterTheLossOfEveryDisk`, `loseSchedulerDisksAndArchive`, `startEmptyMembers`.
- Upgrades: `requireChainIsPublishedAtomically`, `TestRollingUpgradeFromTheLastRelease`, `TestRollingRestartFailsNoQuery`, `TestDirectoriesAndBackupOfTheReleaseOpenWhole`.
- Checks and reads: `TestImportCannotTruncateATable`, `TestObjectHasTheFormatOfItsDatasetUnlessItStatesOne`, `TestShortScansGetAProcessorFirst`, `TestRandomFiltersGiveTheRowsOfDuckDB`, `TestOneChangeAnswersEveryFollower`, the list of a publisher's calls, the checkers of `e2e/history`, `e2e/audit` and the simulator.
- Command version 5: tests that return to v0.4.0 keep one scheduler at that release, and `isConverted` accepts 5. `TestRecordedLogsApplyEveryEffectAndOperation` expects no effect of version 5 in the recording.
- The fence and recoveries: `TestRecoveryPublishesNoCorrectionWithoutAHolder`, `TestNodesRestartWithoutTheArchive`, `TestRepairsAndDrainsResumeAfterAllWorkersRestartedWithoutTheArchive`, `TestRewindWithinAnOutageOfTheArchiveReusesNoNumber`, `TestRebootAtAnAbandonedArchiveLosesNoChange`, `TestDiskThatNeverKnewTheArchiveKeepsItsLog`, `TestUnmountedDirectoryNeverBecomesTheArchive`, `TestArchiveWithoutAPointerIsRefusedUntilTheLeaderRedirectsIt`, `TestAcceptedRollbackProtectsItsBackupAndRefusesItsBases`, `TestReturningWorkerStopsAClusterThatAWrongArchiveHasStarted`.
- Formats and gateways: `TestUndoingARestoreReturnsTheFormat`, `TestUndoPublishesNoObjectThatWasOverwrittenWithTheSameSize` (replaces `TestRevertedObjectIsHashedAgain`), `TestQueryOfSeveralChunksOutlastsTheLossOfALaterOnesSpareCopy` and `TestTricklingEnginesEndInATimeout` (both replacements), `TestParsedFiltersOfConcurrentQueriesAreLimited`, `TestRoutingEntryStatesItsFormerKeyFields` (renamed), the tests of an exact snapshot after a recreation.
- These asserted a defect, and were replaced: `TestRestoreOntoFullDisksKeepsServingUntilThereIsSpace` (by `TestRestoreOntoFullDisksProceedsInSteps` and `TestRestoreThatFitsInNoStepKeepsServingUntilThereIsSpace`), `TestDrainWaitsForASecondOperator`, `TestDrainEndsOnceTheMigrationDoes`, `TestStallBeyondRepairDelaysIsRepeatedOnIdleWorkers`, `TestSchedulerEndsCredentialsByItsOwnClockUntilItHasReachedTwoOthers`, `TestTokenLifetimeCountsFromTheClockOfItsCreator`, and the case "serves half" of the test reads (each by an expected failure, and a test of the rest).
- `TestRewindWithoutAnyWitnessServesNoOldVersion` removes the workers' archive proofs, which would make them witnesses.
- `checkListing` of `internal/lab/checker`, and `TestRulesApplyToEachPart`, expect the holders of all parts.
- `TestFirstDownloadOfAFillOutlastsNoGatewayLease` asserts a renewed lease and a fill that still waits, instead of the end of the fill. It is an expected failure, and replaces `TestFillFromABackupOfCommandVersion4RenewsLeases` and `TestFillRenewsLeasesAfterAReboot`, because [the renewals were undone](bugs/fill-renews-outdated-leases.md). `TestFillRenewsNoLeaseOfAnOutdatedGateway` and `TestRebootRenewsNoLeaseOnceAFillMayHavePublished` no longer assert a renewal, or the wait for its end.
- `TestKeyedRepairKeepsALaterFormat` asserts the damaged version, and neither a base nor `force`.
- Row counts: `TestRowCountIsExactForAnyRowSizes` (replaces `TestBoundsOfASampleEncloseTheRowCount`), `TestCountsOfManyObjectsShareTheLimitOfTheirHost`, `TestOverwrittenChunkOfAReleaseMatchesItsDurations` (moved to `e2e`).
- The second archive write: `TestRecoveryKeepsTheBaseOfAnUnarchivedPublication`, `TestChecksCanFail`, `TestTruncatedArchiveIsRefusedUntilItIsReplaced`, `TestSimulatorPredictsTheThreeSiteRun` (a second case).
- `TestFillWaitsForDownloadsWhileTheyProgress` asserted a defect, and now forbids it. `TestFirstDownloadOfAFillOutlastsNoGatewayLease` asserts the renewal itself. Both `TestShortGraceWindow...` tests run five seeds. `TestNamedFailuresDoNotOccurAtFullSize` has a run that can exceed its bound.

## Later changes

A reviewer (a model) confirmed the first six items one by one, most by a planted fault.

- `waitForEpoch` takes a status without a leader for "not yet", with the same condition and timeout. It had failed at a load average of 370.
- `TestTokensAreCreatedOffline` and `TestTokenExpires` name listeners of their own, because `--ttl` now dials.
- `TestIncompletePartsAreDeletedOnFullDisks`, an expected failure, changed its seeds when fewer archive writes gave the former two another course. It then moved to the planner's harness, where it needs no seed.
- Tests that were added with a fix of this release, and followed its undoing: three tests of `snapshot=N` across a recovery are deleted, and `TestRecoveryRevivesNoExpiredSnapshot` and `TestSnapshotsOfEarlierEpochsAreExactOrRefused` no longer require a readable earlier epoch. Two tests of renewals in a fill are deleted, and `TestFillRenewsNoLeaseOfAnOutdatedGateway` and `TestRebootRenewsNoLeaseOnceAFillMayHavePublished` keep only their refusals. Expected failures show both bugs.
- `TestCopiesOutlastEveryAcceptedQueryOfAnExactSnapshot` and `TestQueryOfAVersionOutsideTheHistoryIsReported` keep their queries running, because an ended one now releases its copies. The former then no longer detected its bug, and now checks a copy that its query does not hold open.
- The restored cases of `TestDownloadFromAPeerKeepsBothBudgets`, `TestEngineAnswers`, `TestThirdEngineAnswersAfterTwoStallOrBreak`, `TestRefusedReadFailsAnAudit` and `TestScanWithoutKeepAliveMarkersOutlastsTheStallTimeoutOfACopy`; `checkJoins` and `mayHaveLostLease` of `e2e/history`.
- The benchmark's disk scanner counts a partial file's written bytes instead of its size. A tester confirmed that it rejects a planted excess.
- `joinWithTokenOfSlowClock` is narrower: it gives two schedulers' addresses, and its former input is an expected failure.
- `TestWorkersWithoutProofsRevealARollbackToTheTimeOfAFill` and `commitAfterFill` return the sequence that a heartbeat announced, as real nodes do. Their former inputs are expected failures.
- `TestIncompletePartsAreDeletedOnFullDisks` moved from a seed of the simulator to the planner's harness. A tester saw that the seed had complete parts, so `TestCompletePartsAreDeletedOnFullDisks` was added, which nobody else has read.
- `TestOverviewShowsNoCountThatANewLeaderHasYetToComplete` expects a reworded text. `startCopyAtFormerAddress` gives the replacement the current `--peers`.

## Still eased

- `TestDownloadFromAPeerKeepsBothBudgets` kills the origin and the workers at once only with a heartbeat interval of 4 s, since a busy machine could outlast the votes of a shorter one. Its other two cases wait for extended leases. `TestLeasesOutlastALongStopOfAllWorkersTogetherWithTheArchive` is the expected failure for a longer stop.
- `e2e/history` excuses `stale_snapshot` by the first 2 s after the leader is killed, because its lease is only 4 s. It limits a join to `max_query_duration` plus the faults of the schedulers; the longest took about a third of that.
- No test demands that a scan without keep-alive markers outlasts 100 attempt timeouts between two rows. Such a client sees the same as in `TestSilentScanEndsIfOnlyOtherGatewaysAreHealthy`, which demands the opposite.
- `TestPublicationWaitsForTheCommitteeAtMostOneLease` asserts the wait that `TestPublicationWaitsForNoSilentHalfOfTheWorkers` calls a known issue. Without it, the silent half could prove a rewound leader.
- The open-loop speed rules are only logged under load. The simulator has detours only through schedulers.
- `fleet-1000-peak` has no comparison of the releases on unpartitioned cores. The power loss ran [with and without a mirror](three-sites.md) only at a reduced scale.

## Unexplained failures

At a load average of about 250, `TestHistoryOfPartsKeepsPromises` failed once with `stale_snapshot` 6 s after a recovery, and once with engine queries that waited through a scheduler outage of 38 s. Its recoveries took about half as long again as those of v0.4.0. `TestSchedulersWithVerySlowDisksCommitACommand` timed out once; on a quieter machine both builds took 50 s.

At a load average of about 275, three histories of one run had `stale_snapshot` after 2 to 4 s without a renewal and without a fault. The excuse for that error now needs a fault within the first half of the 4 s lease. The probable cause is the shared disk: a renewal waits for the schedulers' fsyncs, and [a delay of 150 ms for each](bugs/short-grace-window-turns-stale.md#slow-disks) gives the same error.

`TestParquetExamplesPrintExactRowsOrFail` exceeded its 2 minutes once, at a load average of 370.

`TestLargeSubmissionSurvivesLeaderChanges` failed once in eight runs, at a load average of up to 350, with "the answer is not yet durable". A deposed leader gives that transient error if the archive needs over 2 s, as in v0.4.0, and the test's call is not repeated.

## Leads, only read

- Opaque bytes that replace JSON Lines are compared only by size. That needs the stated format `opaque`, and the manual has the rule.
- Ordinary repairs may give scarce space to further copies before first ones. A trickling join can hold a correction. A drain still starves under corrections if every third leader runs v0.4.0 (seen once).
- A revert within the retention succeeds although its object is missing. After `recover`, `restore --force` skips chunks that only workers hold.
- A joiner that loses its disk may stay complete at gateways. `worker leave` once exited with status 0 around a dead worker's return, while `node list` then showed three copies.
- A declared copy whose store is still empty may follow its source's seal.
- A leader that alone is cut off from the workers takes 6 s for each change (seen once), and its probes may not keep up with 2,000 workers.
- On workers limited to 200 kB/s, a scan took 1.7 times as long as with v0.4.0 (one comparison).
- Ended alerts return while no scheduler leads.
- A forced fill might delete equal bytes that are held under lost version IDs. That did not repeat: the workers kept the file, and the chunk was served.
