# A second restore expired a replaced version whose holders were absent

**Found by** an independent tester (a model) of backup and restore.

**Symptom.** A listed URL gave `version_expired` 41 s into its retention.

**Cause.** Gateways reported the start of their history, which the first restore had moved past the retained versions.

**Fix.** They report a number below the replacement of every version that they retain.

That number can precede a version that the first restore expired. So the leader also expires the versions without a copy whose replacement is older than the retention, by its wall clock.

**Cost.** That [depends on the clock](restore-expires-version-of-absent-holders.md).

**Test.** `TestGatewayReportsItsRetainedVersionsForOneRetention`, `TestSecondRestoreKeepsAVersionExpired`.
