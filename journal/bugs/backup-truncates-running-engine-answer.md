# A backup truncated the answer of a healthy engine

- **Found by:** an independent tester (a model) of the gateway's fixes.
- **Symptom:** With `require_agreement=false`, a healthy engine sent a CSV header, and computed for over half of `max_query_duration`. The client got status 200 with the header alone, or with one of two rows.
- **Cause:** The [remedy for stalled engines](stalled-engine-holds-its-answer.md) started backups beside it. Two that failed after the header confirmed the end of an answer that was still running. One that failed a row later was ahead, so it took over, and needed no confirmation.
- **Fix:** Both rules are undone. No backup runs beside a running worker, and other replicas confirm no end.
- **Cost:** A stalled engine again holds its query until the timeout, and a break after the last byte aborts it. Both are explicit errors.
- **Tests:** `TestFaultyBackupsDoNotTruncateARunningEngineAnswer`.
