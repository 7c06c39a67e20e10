# A restore expired a replaced version whose holders were briefly absent

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A listed URL gave `version_expired` 26 s into its retention.

**Cause.** A version without a reported copy was taken to have expired after the backup.

**Fix.** Gateways report the start of their history, and the restore keeps what all of them still retain. Keeping every version of the backup would make long-deleted chunks readable again, from the origin.

Without such a gateway, and while a worker is absent, it keeps the versions that were replaced within one retention, by the times of the backup's changes. Those times also bound what a [stale gateway](stale-gateway-revives-expired-versions.md) retains.

That bound made a fast clock, or a retention that was raised after the backup, end the retention early even though a gateway reported it. So a gateway also reports the oldest number that it knows to have been the newest within its retention, by its monotonic clock. No later replacement is expired by the wall clock.

**Cost.** If the holders are absent and every gateway has started after the replacement, the wall clock still decides. That gives an explicit error, and the opposite choice serves deleted rows.

**What remains.** Without gateways and holders, a restore one minute after the replacement, with a clock that is an hour ahead, has the same inputs as one an hour later with a right clock. The first must keep the version, and the second must not. b376605 recorded no times.

**Tests.** `TestRestoreKeepsTheReplacedVersionsThatGatewaysRetain`, `TestRestoreWithoutGatewaysKeepsTheReplacedVersionOfAbsentHolders`, `TestAbsentWorkersKeepNoExpiredVersionOfAnOldBackup`, `TestRestoreWithAFastClockKeepsAReplacementThatAGatewayHasTimed`, `TestGatewayReportsTheOldestNumberOfTheLastRetention`. `TestRestoreWithAFastClockKeepsTheReplacedVersionOfAbsentHolders` is expected to fail.
