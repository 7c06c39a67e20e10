# A restore could raise the command version without the peers

**Found by** a model that reviewed the design.

**Symptom.** An older follower could not decode the backup, and went on without the catalog.

**Cause.** `DecodeBackup` took the higher of the two versions.

**Fix.** A restore waits briefly for this release's command version, and is otherwise refused before its proposal.

**Cost.** No restore while the schedulers run different releases.

**Tests.** `TestRestoreIsRefusedWhileASchedulerIsOutdated`.
