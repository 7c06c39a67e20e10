# A worker that was dead during a correction served the replaced version

- **Found by:** an independent tester (a model) of the fixes to gateways and workers.
- **Symptom:** A stale gateway that had been refused got corrected-away rows, marked stale, for 2 s after the worker's start.
- **Cause:** A heartbeat, or one second, ended the wait of stale queries, although the assignment can come later. A dead worker's first assignment also has no entries, and so marks nothing as replaced.
- **Fix:** Stale queries wait for the first assignment, until all schedulers have failed or for half an attempt timeout. A copy without an entry counts as replaced. Schedulers keep the times of commits, in memory and in the replicated state, for an attempt timeout beyond the retention, which a short `max_query_duration` needs.
- **Cost:** A starting worker can delay stale queries for 15 s. Until its copies are recorded again, a formerly dead worker also refuses unreplaced ones to gateways outside the grace window.
- **Test:** `TestStaleQueryWaitsForTheFirstAssignment`, `TestCopyWithoutAnEntryIsRefusedOutsideTheGraceWindow`, `TestCommitAgesCoverTheHorizonOfAStaleQuery`, `TestCommitAgesCoverTheHorizonAfterARestart`.
