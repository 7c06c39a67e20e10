# A restore expired a replaced version whose holders were briefly absent

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A listed URL gave `version_expired` 26 s into its retention.

**Cause.** A version without a reported copy was taken to have expired after the backup.

**Fix.** Gateways report the start of their history, and the restore keeps what all of them still retain. Keeping every version of the backup would make long-deleted chunks readable again, from the origin.

**Cost.** None. If no running gateway of this release reports, the copies remain the only evidence.

**Test.** `TestRestoreKeepsTheReplacedVersionsThatGatewaysRetain`. `TestRestoreWithoutGatewaysKeepsTheReplacedVersionOfAbsentHolders` is expected to fail.
