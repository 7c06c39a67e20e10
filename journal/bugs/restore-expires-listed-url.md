# The docs omitted that a restore expires the URLs of discarded versions

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The URL of a version from after the backup gave 410 `version_expired` 8 s after its listing, with a retention of 40 minutes.

**Cause.** The restored catalog lacks the version.

**Decision.** The behaviour is intended. URL retention is promised for replaced versions and those of deleted datasets, and P8 lets a restore discard later changes. `e2e/audit` already checks URLs by that rule. P1 and P6 are not affected: workers retain the copies for queries that pinned an earlier snapshot, and a new request gets an explicit error, never other bytes. After the loss of all disks, no scheduler has the version's record, so the URL could not be valid on every gateway.

**Change.** docs/gateway-api.md states the rule. No code changed.
