# The open bugs of v0.5.0

Each row of the README's known issues is named by its position and its first test. `grep -rl TEST journal/bugs` finds its note. The labels are a model's. "Not tried" includes a fix that was rejected without a build, and the remainder of a bug that was otherwise fixed. No argument against a fix was checked as a proof.

## Tried and failed (16)

- 8: `TestExtendedLeasesProveNoLeaderOfAnAbandonedBranch`
- 9: `TestReturningWorkerStopsAClusterThatAWrongArchiveHasStarted`
- 20: `TestFirstDownloadOfAFillOutlastsNoGatewayLease`
- 30: `TestDiskOfAnAbandonedRecoveryJoinsALaterEpoch`
- 32: `TestRefusedReadFailsAnAudit`
- 33: `TestLatePacketsOfAnAbandonedRangeFitTheBudget`
- 35: `TestIncompletePartsAreDeletedOnFullDisks`
- 41: `TestTricklingOrStalledEngineIsOvertaken`
- 43: `TestEngineAnswerOutlastsABreakAfterItsLastByte`
- 44: `TestRecoveryKeepsTheSnapshotsOfTheRetention`
- 48: `TestRepeatedRecoveriesPostponeNoDeletionOfASurplusCopy`
- 52: `TestColumnOfNullsIsNoSchemaChange`
- 53: `TestOverloadLeavesTimeToRenewTheLease`
- 57: `TestStallOfAllDisksBeyondRepairDelaysDuplicatesNoDownload`
- 58: `TestTemporaryExcessOfHalfTheCapacityIsServed`
- 59: `TestRefusalsEndWithinASecondOfAnOutageWithoutSpareCapacity`

## Argued to have no fix (15)

- 2: `TestCopiedCredentialsReachACopyAtAllFormerAddresses`
- 4: `TestRewindWithinAHeartbeatReusesNoNumber`
- 5: `TestSecondFillExceedsARecoveryThatFollowedTheFirst`
- 6: `TestTwoRecoveriesBelowCommandVersion5IssueDifferentNumbers`
- 12: `TestWorkersWithoutProofsRevealARollbackToAFillAfterAFurtherLoss`
- 14: `TestRollbackToAFillIsRefusedAfterASecondFillOnAnEarlierClock`
- 17: `TestVerySlowClockWithoutAMajorityRefusesExpiredCredentials`
- 19: `TestRecoveryPublishesNoCorrectionWithoutAHolder`
- 21: `TestLeasesOutlastTheLossOfMostVotesInAnArchiveOutage`
- 27: `TestRangeOfALargeZipTableNeedsNoDownloadFromWorkersOfTheRelease`
- 38: `TestEngineQueryNeedsNoLeaderAfterTwoJoinersFail`
- 40: `TestSnapshotListsTheOnlyWholeCopyAfterALostJoin`
- 45: `TestRecoveryKeepsTheBaseOfAPublicationAtTheStartOfAnArchiveOutage`
- 51: `TestAppendBetweenMergedDeletionsIsAccepted`
- 55: `TestDrainEndsWithOneRemainingOperator`

## Not tried (28)

- 1: `TestClientThatMissedAReplacementDoesNotFollowAnUndeclaredCopy`
- 3: `TestCopyWithAReplacedPeersFormerAddressDoesNotAdvertiseItsSource`
- 7: `TestArchiveFromBeforeTheFirstWorkerAcknowledgesNothingWithoutAClusterIDFile`
- 10: `TestDiskWithoutAKnownEndOfItsLastPublishedEpochRevealsARollback`
- 11: `TestNewWorkerEndsNoRecoveryAfterARollbackToAFill`
- 13: `TestWorkersWithoutProofsRevealARollbackToBetweenTwoFills`
- 15: `TestReleasedGatewayReadsFromAHolderThatMissedARecovery`
- 16: `TestSourceWhoseNodesStoppedBeforeTheUpgradeRefusesToBecomeACopy`
- 18: `TestSlowLocalClockWithOneAddressDecidesNoClusterTime`
- 22: `TestLeasesOutlastALongStopOfAllWorkersTogetherWithTheArchive`
- 23: `TestSequenceWithoutAKnownTagStopsNoRecovery`
- 24: `TestRemovedWorkersWithoutProofsReportNoRollback`
- 25: `TestIdleClientUsesFallbackAddressesAfterReplacementsInAPeerNetwork`
- 26: `TestIdleClientReachesSchedulersThatReturnedToTheirFirstAddresses`
- 28: `TestIsolatedReleasedGatewayIsServedWithinTheGraceWindow`
- 29: `TestWorkerWithTheEpochOfAnAbandonedRecoveryRejoins`
- 31: `TestPublicationWaitsForNoWorkerThatLeftBetweenTwoOutages`
- 34: `TestFirstErrorResponsesStayWithinTheBudget`
- 36: `TestRestoreTakesStepsIfNoPackingOfItsCopiesFits`
- 37: `TestOverlappingAppendsStarveNoLargerChunkUnderAnOriginBudget`
- 39: `TestCutOffGatewayDoesNotWaitForACancelledJoin`
- 42: `TestLongEngineReadsOutlastAHangingEngine`
- 46: `TestRecoveryStartsNoFinishedMigrationIfItsLeaderStops`
- 47: `TestFullFileOriginArchivesALargeImportBeforeACollection`
- 49: `TestDryRunRefusesACorrectionThatLosesTheRowsOfAnOverwrittenObject`
- 50: `TestCorrectionReadsNoWholeParquetObjectIfItsHoldersAreSlow`
- 54: `TestShortGraceWindowKeepsGatewaysFreshOnASlowNetwork`
- 56: `TestPublicationWaitsForNoSilentHalfOfTheWorkers`
