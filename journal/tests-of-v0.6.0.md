# Tests that v0.6.0 changed

Each entry has the reason, and where the trigger of a deleted test now is.

## Old programs and the upgrade

Deleted, because they need schedulers of two releases together (refusal: `TestSchedulersOfTwoCommandVersionsRefuseEachOther`):
- consensus: six `...OlderLeader...` tests and `TestContradictionDoesNotStopAFollowerThatItsLeaderConfirms`. Divergence within one release stays in agreement_test.go.
- e2e: `TestCommandVersionStaysWhileASchedulerIsReleasedOrDown`, `TestReleasedSchedulerFollowsLeadsAndRecoversFromANewArchive`, `TestFillWaitsForTheUpgradeOfEveryRunningScheduler`.
- `TestRollingUpgradeFromTheLastRelease` and `...FromCommandVersion4`: now `TestRollingUpgradeFromTheLastReleaseFailsNoQueryAndRepairsNothing`, and the chain of pending changes in `TestCrashDuringTheConversionLosesNothing`.

Deleted, because the core no longer leads below version 6: sim `TestRandomClustersFromCommandVersion4` (same faults: `TestRandomClusters`; crash at the raise: `TestCrashAtTheRaiseLosesNothing`), the subtest "as measured" of `TestSimulatorPredictsTheThreeSiteRun`, `TestNoLeaseIsExtendedWhileTheLastReleaseCanLead`, the version-4 half of `TestSequenceFromAfterAFillRevealsARollback`.

Deleted, because they need a node before v0.5.0: the ExpectFailure tests of the eight known issues of such nodes; `TestNewGatewayReadsFromAReleasedHolderThatMissedARecovery`, `TestReleasedGatewayHasALease`, `TestFallbackAddressOfAReleasedSchedulerAnswers`, `TestReleasedSchedulersRefuseToBecomeACopy`, `TestReleasedLeaderRefusesEveryChangeOfThisClient`, `TestReleasedLeaderRefusesADeletionWithABase`, the path "old workers" of validation_paths_test.go, `TestPartsWaitForTheRetentionAfterTheLastOldGateway`, `TestWorkerIsNotRelayedWhileAGatewayCannotUseRelays`, `TestWorkerOfV030LearnsEveryNameOfARevokedOperator`, `TestAbsentWorkerWithoutAnInventoryIsTriedForAVersionBelowItsFloor`, `TestHigherCommandVersionRenewsSessionOnce` (no scheduler raised that field), and three exemptions of the history checker for v0.3.0 (the checker is stricter now).

Changed to the new order, with the same faults: `TestCrashAtTheRaiseLosesNothing`, `TestReleaseRefusesTheLogArchiveAndBackupAfterTheRaise`, `TestRollingUpgradeKeepsPartsOnRelayedWorkersReadable` and history's `-upgrade` (all from v0.5.0); conversion_test.go (was rolling_upgrade_test.go; its crash test has no readers, since gateways of v0.3.0 are unsupported); `TestUnconvertedDiskOfTheFormerLeader...`, `TestArchiveThatTheReleaseCollected...`, `TestVersionedArchiveAtWhichTheRelease...`, `TestLargeDamagedTableOfTheReleaseIsRefused`; late_nodes_test.go and reused_epoch_numbers_test.go (workers now run this build on directories of v0.4.0); e2e/review's upgrade order.

Other changes: reachability and liveness tests send `probe_requests` instead of `unreachable_workers`. `TestRevokedOperatorTakesNoName...` expects the operator's revocation, not the name's. `TestSwitchRefusesAnOldGateway...` is `TestFirstChangeWithPartsIsSplit`. `TestRecordedLogsApplyEveryEffectAndOperation` counts v0.5.0's 40 effects and 37 operations. `TestSchedulerWithASlowClockRefusesExpiredCredentials` got its old token through the fixed bug of `token create --ttl`, and now gets it from a scheduler without a median; its assertions are unchanged. `TestEveryRequestFieldThatTheReleaseLacks...` lists four new fields.

## Identity and rewinds

| test | change and reason |
| --- | --- |
| `TestClientThatMissedAReplacementDoesNotFollowAnUndeclaredCopy`, `TestCopyWithAReplacedPeers...`, `TestSourceWhoseNodesStopped...` | Only `ExpectFailure` removed. |
| `TestCopiedCredentialsReachACopyAtAllFormerAddresses` | Moved from `pki` to `e2e/copy_identity_test.go`, on real processes. It demanded two results from identical files; it now has the same replacements and copy, followed by the `restore --as-copy` that every copy needs. |
| `TestIdleClientUsesFallback...`, `TestIdleClientReachesSchedulers...`, `TestFallbackAddressesSurvive...` | Same learned announcements; they send a request through `Transport` instead of calling the deleted `CheckAddress`. In `addresslist/transport_test.go`. |
| `TestTransportSendsNoRequestToAnotherClusterAtAFallbackAddress`, `TestExpectsInitialCluster`, `TestLaterAnnouncementReplacesAnIndirectOne` | Deleted with the probe. Triggers: `TestClientDoesNotFollowACopyAtAFormerAddress`, `TestClientThatMissedAReplacement*` (unchanged). |
| `TestProbeRevealsAnotherClusterToARevokedCaller` | Now a case of `TestEmptyClusterTellsTheCallerOfAnotherClusterNothing`. |
| `TestNodeDialsAFallbackAddressOnlyForItsOwnCluster` | Now `TestNodeNamesItsCopyAtAFallbackAddress` and `TestCopyServesItsOwnNodesAndClientsOnly`. |
| `TestOnlyCopiesHaveTheCopyFlag` | Moved to `clusterid`. |
| `TestCopyOfDirectoriesWithoutAnArchiveTakesItsOwnClusterID` | Now `...NeedsABackup`: `recover --as-copy` is refused there, and the test copies by a backup. |
| `TestUpgradedSourceWithoutRunningNodesRefusesToBecomeACopy` | Same steps; expects the new message, and no longer waits for the deleted record. |
| `TestEmptyClusterRefusesChangesWhileOnlyWorkersAwaitARestore`, `TestEmptySchedulersDoNotPassForTheLostCluster`, `TestWrongArchiveStartsNoClusterWhileTheFormerNodesAreStopped` | One added step deletes the client's `schedulers.json`, because the former client is now refused earlier (`TestEmptySchedulersWithoutAnyEvidenceRefuseAFormerClient`). All assertions stay. |
| `TestDirectoriesAndBackupOfTheReleaseOpenWhole`, `TestArchiveAndRunningDirectoriesOfTheReleaseOpenWhole` | The same added step, before `backup` on empty schedulers. |
| `TestRewoundLeaderAnswersNoEarlierSnapshot` | Only `ExpectFailure` removed. |
| `TestUnconfirmedSegmentEndsAHoldButPublishesNoDecision` | Runs one more second first, in which the committee confirms the publication. |

## Holders' checks

- e2e importCluster.writeManifest hides `table_summaries` unless statesTables is set, so the existing guard tests still run the path without counts. Stated counts: e2e/holder_checks_test.go.
- TestParquetWithUnderHalfTheBytesIsPendingOnlyAfterItsRowsHavePassed -> ...IsVisibleOnlyAfter...: the refusal at the submission existed for leaders of v0.4.0; the same steps now fail the change.
- Deleted placement TestRetainedPartIsHeldForOtherContents with its function. Trigger: e2e TestHeldPartsOfAnotherFileAreRefused, TestHeldPartsDoNotHideAWrongDescriptionOrObject.
- format TestEachTableIsValidated, objectcheck verified_object tests, client upload tests, catalog's page fuzz test: new result types and arguments only. The client's mock scheduler reports an abort apart from a completion.
- sim publicationSeconds (model_test.go) is 0.4 s instead of 1.4 s, because the model now moves leadership to the archive's site. This tightens TestDiskReadRateAppliesToRevertsAndNotToEdits.

## Small changes

- `schedulercore/held_publications_test.go`, `TestFollowerHoldsAPublicationUntilTheLeaderReportsItStored`: the leader now announces the stored sequence. The test covers that, and the barrier that remains as the fallback. The harness gained `SendStoredSequence`.
- `lab/sim/archive_test.go`: one test is renamed, and expects 0.3 s instead of 0.4 s, because the hold ends at the PUT.
- `lab/sim/link_test.go`, `TestSimulatorPredictsTheThreeSiteRun`: **the revert row is deleted**, because its figure was measured on the earlier protocol, and the added time is half a write. `TestSimulatorPredictsASmallAppendOnThreeSites` compares a small change instead. No revert was measured again.
- `client/mock_test.go`: the mock refuses `content` unless `acceptsContent` is set, so the existing tests still reach the separate upload. `put_inline_test.go` covers the single call.
- `e2e/sources_test.go` (`TestRepeatedPutRecoversFromAWrongObject`) and `e2e/recovered_garbage_test.go`: the second put uses `uploadRows` (a gzip file, hence a separate upload), because they assert that upload's choice of a name. The assertions are unchanged. A single-call put always stores under a new name.
- `scheduler/authorization_test.go`: has the new RPCs.
- Signatures only: `consensus/stall_test.go`, `lab/sim/model_test.go`, `workercheck/probe_test.go`, three tests of `nodeserver`, and `controlstream`'s fixture.
- Not edited, but with another meaning: an e2e test that puts a file of up to 1 MiB now exercises the leader's PUT, not the client's upload.

## Planner and deltas

- planner TestEditOfAJoiningChunkUsesItsPatch pinned the deleted wait for a base's join. Its trigger (an edit of a joining chunk) is in TestEditOfAJoiningChunkIsAsFastAsARewrite.
- planner TestDiskWithoutAReportedRateIsExpectedToBeLikeItsPool and nodeprotocol TestPriorityOrder: one more case each.
- planner TestOverlappingAppendsStarveNoLargerChunkUnderAnOriginBudget: ExpectFailure removed.
- schedulercore TestHistoryKeepsTheRetentionUpToTheSizeOfASnapshot moved, with the same assertions, to package streams.
- snapshot BenchmarkDelta now applies replica updates, and has a case of 4,096.

## Cache and uplinks

- A worker behind a relay does not measure its uplink, so a crowd can still time out on it. | Set `--upload-limit` on it.
- Every gateway fetches a hot block from its holders itself.

## Indexes

- `internal/chunk/scan/scan_test.go`: 256 MiB of unsorted rows expected `ErrLimit`. That limit is gone; the same file must now be answered whole. `key_window_test.go` compares the bytes with those of one pass.
- `client/long_scan_test.go`: defines `keepAliveDocument` itself, which the client no longer has. No assertion changed.
- `e2e/openapi_test.go`: two more requests.

## Benchmarks

- `e2e/audit/fleet_test.go` (`countDownloads`), and the listings of `chunks/` in `e2e/{parts,nodes,fair_shares}_test.go`, `e2e/history/files_test.go` and bench's scanner: they omit the one file name `probe`, the worker's disk probe, which is no copy. Regression test: `workerfiles.TestOnlyDownloadsAreCounted`.
- `e2e/audit/script_test.go`: also requires that the verdict names the skipped rule.
- `checker.TestViolatingHistoriesAreReported`: an unsent query is expected in `Unsent`, not in `FailedAvoidable`; `TestUnsentQueriesAreCountedApartAndFailTheRun` shows that it fails the run.
- `sim`: `TestSchedulersHashThroughTheirLinksUnlessTheOriginAttests`, `TestFalseRootViolatesP10` and `TestSimulatorPredictsTheThreeSiteRun` now set `allow_shrink` (the last also `sha256`), which every scenario had before. Their assertions are unchanged.
- `bench`'s `TestForgersAndDenied…` and `TestPartsKeepEveryPromise`, and `scenarios/{chaos,small,extra/forgers,extra/remaining-faults}.yaml`: they send `no-cache` (`uncached_fraction`), so that their queries still reach the workers.
- `runtimetuner`'s test of `computeGCPercent` passes bytes per interval, with the same expectations.
- `TestRestartedGatewayServesNothingFromALaggingScheduler` takes its scheduler index modulo 3. `TestParseConvertsUnits` expects the default `Mix`. `bench`'s `main_test.go` builds with `testenv.BuildProgram`.

## After independent checks

- `TestUploadLimitFinishesAdmittedReadsAndRefusesTheRest` had passed three mutations, and was tightened until each fails. The gateway tests' `waitUntilCurrent` also waits for `/readyz`.
- The deleted tests of the address probe had covered the refusal of a clone. `e2e/clone_test.go` covers it again, except for a revoked caller. `addresslist.callScheduler` also asserts the header of expected addresses.
- `e2e/inline_faults_test.go`: the outage answers `ServiceUnavailable`, because `SlowDown` is now retried.
- `auditFleetLifecycle` **uses another timing**: the default cycle of 1 s, from the end of the migration until its count of downloads. At 100 ms, a stall of a second starts intended duplicates, also in v0.5.0. The exact count is still required.
- `TestFoundersWithoutTheFirstCheckpointRecoverAgain` blocks the staged copies, and `TestEveryFounderLoadsTheFirstCheckpointFromItsOwnDisk` gives the seal's write a duration. Each had its premise only if it won a race. Their assertions are unchanged.

## Stores and the dashboard

- `TestOverviewSummarizesTheFleet` expects a lag in seconds, not in commits. `TestEveryLinkOfTheDashboardWorks` expects the page of a change too. The browser is 1,280 pixels wide.
- The mock of `TestS3ChecksumCountsOnlyIfTheStoreRefusesAWrongOne` refuses more, and that of the migration tests answers the leader's availability probe.
