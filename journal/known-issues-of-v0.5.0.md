# The open bugs of v0.5.0

Each row of the README's known issues is named by its position and its first test. `grep -rl TEST journal/bugs` finds its note. The labels are a model's. "Not tried" includes a fix that was rejected without a build, and the remainder of a bug that was otherwise fixed. No argument against a fix was checked as a proof.

## Tried and failed (15)

- 8: `TestExtendedLeasesProveNoLeaderOfAnAbandonedBranch`
- 9: `TestReturningWorkerStopsAClusterThatAWrongArchiveHasStarted`
- 20: `TestFirstDownloadOfAFillOutlastsNoGatewayLease`
- 31: `TestRefusedReadFailsAnAudit`
- 32: `TestLatePacketsOfAnAbandonedRangeFitTheBudget`
- 34: `TestIncompletePartsAreDeletedOnFullDisks`
- 40: `TestTricklingOrStalledEngineIsOvertaken`
- 42: `TestEngineAnswerOutlastsABreakAfterItsLastByte`
- 43: `TestRecoveryKeepsTheSnapshotsOfTheRetention`
- 47: `TestRepeatedRecoveriesPostponeNoDeletionOfASurplusCopy`
- 51: `TestColumnOfNullsIsNoSchemaChange`
- 52: `TestOverloadLeavesTimeToRenewTheLease`
- 56: `TestStallOfAllDisksBeyondRepairDelaysDuplicatesNoDownload`
- 57: `TestTemporaryExcessOfHalfTheCapacityIsServed`
- 58: `TestRefusalsEndWithinASecondOfAnOutageWithoutSpareCapacity`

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
- 37: `TestEngineQueryNeedsNoLeaderAfterTwoJoinersFail`
- 39: `TestSnapshotListsTheOnlyWholeCopyAfterALostJoin`
- 44: `TestRecoveryKeepsTheBaseOfAPublicationAtTheStartOfAnArchiveOutage`
- 50: `TestAppendBetweenMergedDeletionsIsAccepted`
- 54: `TestDrainEndsWithOneRemainingOperator`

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
- 30: `TestPublicationWaitsForNoWorkerThatLeftBetweenTwoOutages`
- 33: `TestFirstErrorResponsesStayWithinTheBudget`
- 35: `TestRestoreTakesStepsIfNoPackingOfItsCopiesFits`
- 36: `TestOverlappingAppendsStarveNoLargerChunkUnderAnOriginBudget`
- 38: `TestCutOffGatewayDoesNotWaitForACancelledJoin`
- 41: `TestLongEngineReadsOutlastAHangingEngine`
- 45: `TestRecoveryStartsNoFinishedMigrationIfItsLeaderStops`
- 46: `TestFullFileOriginArchivesALargeImportBeforeACollection`
- 48: `TestDryRunRefusesACorrectionThatLosesTheRowsOfAnOverwrittenObject`
- 49: `TestCorrectionReadsNoWholeParquetObjectIfItsHoldersAreSlow`
- 53: `TestShortGraceWindowKeepsGatewaysFreshOnASlowNetwork`
- 55: `TestPublicationWaitsForNoSilentHalfOfTheWorkers`
