# The open bugs of v0.5.0

Each row of the README's known issues is named by its position and its first test. `grep -rl TEST journal/bugs` finds its note. The labels are a model's. "Not tried" includes a fix that was rejected without a build, and the remainder of a bug that was otherwise fixed. No argument against a fix was checked as a proof.

## Tried and failed (16)

- 8: `TestExtendedLeasesProveNoLeaderOfAnAbandonedBranch`
- 9: `TestReturningWorkerStopsAClusterThatAWrongArchiveHasStarted`
- 21: `TestFirstDownloadOfAFillOutlastsNoGatewayLease`
- 31: `TestDiskOfAnAbandonedRecoveryJoinsALaterEpoch`
- 33: `TestRefusedReadFailsAnAudit`
- 34: `TestLatePacketsOfAnAbandonedRangeFitTheBudget`
- 36: `TestIncompletePartsAreDeletedOnFullDisks`
- 42: `TestTricklingOrStalledEngineIsOvertaken`
- 44: `TestEngineAnswerOutlastsABreakAfterItsLastByte`
- 45: `TestRecoveryKeepsTheSnapshotsOfTheRetention`
- 49: `TestRepeatedRecoveriesPostponeNoDeletionOfASurplusCopy`
- 53: `TestColumnOfNullsIsNoSchemaChange`
- 54: `TestOverloadLeavesTimeToRenewTheLease`
- 58: `TestStallOfAllDisksBeyondRepairDelaysDuplicatesNoDownload`
- 59: `TestTemporaryExcessOfHalfTheCapacityIsServed`
- 60: `TestRefusalsEndWithinASecondOfAnOutageWithoutSpareCapacity`

## Argued to have no fix (15)

- 2: `TestCopiedCredentialsReachACopyAtAllFormerAddresses`
- 4: `TestRewindWithinAHeartbeatReusesNoNumber`
- 5: `TestSecondFillExceedsARecoveryThatFollowedTheFirst`
- 6: `TestTwoRecoveriesBelowCommandVersion5IssueDifferentNumbers`
- 12: `TestWorkersWithoutProofsRevealARollbackToAFillAfterAFurtherLoss`
- 14: `TestRollbackToAFillIsRefusedAfterASecondFillOnAnEarlierClock`
- 18: `TestVerySlowClockWithoutAMajorityRefusesExpiredCredentials`
- 20: `TestRecoveryPublishesNoCorrectionWithoutAHolder`
- 22: `TestLeasesOutlastTheLossOfMostVotesInAnArchiveOutage`
- 28: `TestRangeOfALargeZipTableNeedsNoDownloadFromWorkersOfTheRelease`
- 39: `TestEngineQueryNeedsNoLeaderAfterTwoJoinersFail`
- 41: `TestSnapshotListsTheOnlyWholeCopyAfterALostJoin`
- 46: `TestRecoveryKeepsTheBaseOfAPublicationAtTheStartOfAnArchiveOutage`
- 52: `TestAppendBetweenMergedDeletionsIsAccepted`
- 56: `TestDrainEndsWithOneRemainingOperator`

## Not tried (29)

- 1: `TestClientThatMissedAReplacementDoesNotFollowAnUndeclaredCopy`
- 3: `TestCopyWithAReplacedPeersFormerAddressDoesNotAdvertiseItsSource`
- 7: `TestArchiveFromBeforeTheFirstWorkerAcknowledgesNothingWithoutAClusterIDFile`
- 10: `TestDiskWithoutAKnownEndOfItsLastPublishedEpochRevealsARollback`
- 11: `TestNewWorkerEndsNoRecoveryAfterARollbackToAFill`
- 13: `TestWorkersWithoutProofsRevealARollbackToBetweenTwoFills`
- 15: `TestReleasedGatewayReadsFromAHolderThatMissedARecovery`
- 16: `TestRewoundLeaderAnswersNoEarlierSnapshot`
- 17: `TestSourceWhoseNodesStoppedBeforeTheUpgradeRefusesToBecomeACopy`
- 19: `TestSlowLocalClockWithOneAddressDecidesNoClusterTime`
- 23: `TestLeasesOutlastALongStopOfAllWorkersTogetherWithTheArchive`
- 24: `TestSequenceWithoutAKnownTagStopsNoRecovery`
- 25: `TestRemovedWorkersWithoutProofsReportNoRollback`
- 26: `TestIdleClientUsesFallbackAddressesAfterReplacementsInAPeerNetwork`
- 27: `TestIdleClientReachesSchedulersThatReturnedToTheirFirstAddresses`
- 29: `TestIsolatedReleasedGatewayIsServedWithinTheGraceWindow`
- 30: `TestWorkerWithTheEpochOfAnAbandonedRecoveryRejoins`
- 32: `TestPublicationWaitsForNoWorkerThatLeftBetweenTwoOutages`
- 35: `TestFirstErrorResponsesStayWithinTheBudget`
- 37: `TestRestoreTakesStepsIfNoPackingOfItsCopiesFits`
- 38: `TestOverlappingAppendsStarveNoLargerChunkUnderAnOriginBudget`
- 40: `TestCutOffGatewayDoesNotWaitForACancelledJoin`
- 43: `TestLongEngineReadsOutlastAHangingEngine`
- 47: `TestRecoveryStartsNoFinishedMigrationIfItsLeaderStops`
- 48: `TestFullFileOriginArchivesALargeImportBeforeACollection`
- 50: `TestDryRunRefusesACorrectionThatLosesTheRowsOfAnOverwrittenObject`
- 51: `TestCorrectionReadsNoWholeParquetObjectIfItsHoldersAreSlow`
- 55: `TestShortGraceWindowKeepsGatewaysFreshOnASlowNetwork`
- 57: `TestPublicationWaitsForNoSilentHalfOfTheWorkers`
