# A second restore expired a replaced version whose holders were absent

**Found by** an independent tester (a model) of backup and restore.

**Symptom.** A listed URL gave `version_expired` 41 s into its retention.

**Cause.** Gateways reported the start of their history, which the first restore had moved past the retained versions.

**Fix.** They report a number below the replacement of every version that they retain.

**Cost.** A second restore may retain again, for one retention, a version that the first expired while it kept an older one: `TestSecondRestoreKeepsAVersionExpired` is expected to fail. A fix needs the list of retained versions in gateways' reports.

**Test.** `TestGatewayReportsItsRetainedVersionsForOneRetention`.
