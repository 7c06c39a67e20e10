# Outdated workers let an invalid import replace a good chunk

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** During an upgrade, a truncated Parquet object became visible.

**Cause.** Only workers checked an import's format, and those of b376605 know neither Parquet nor `needs_rows`. Those of 673dc45 lack the newer Parquet checks.

**Fix.** If the first worker to confirm a pending version lacks a check of its format, the object becomes `UNVALIDATED`, and the leader reads and validates it before publication. Waiting for an upgraded holder instead would stop changes until most of the fleet is upgraded.

**Cost.** During an upgrade, such a change waits for one more read of each object.

**Test.** `TestLeaderValidatesWhatOutdatedWorkersConfirm`.
