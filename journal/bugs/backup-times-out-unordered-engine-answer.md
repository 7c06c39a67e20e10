# A backup made a healthy engine query time out

- **Found by:** an independent tester (a model) of the gateway's fixes.
- **Symptom:** With `require_agreement=false` and no fault, a query of 14 s whose row order varies exceeded a `max_query_duration` of 20 s.
- **Cause:** The [remedy for stalled engines](stalled-engine-holds-its-answer.md) started a backup after 10 s. It found a row first, and displaced the original, although it had too little time left to finish.
- **Fix:** That rule is [undone](backup-truncates-running-engine-answer.md).
- **Tests:** `TestUnorderedBackupDoesNotDisplaceARunningEngineAnswer`.
