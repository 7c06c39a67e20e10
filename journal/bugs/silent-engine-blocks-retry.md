# One silent engine prevented the retry of the others

- **Found by:** an independent tester (a model) of the gateway.
- **Symptom:** With `require_agreement=false`, two engines failed once and the third never answered. The query timed out after `max_query_duration`.
- **Cause:** Failed engines were [asked again](rolling-restart-before-first-byte.md) only when no attempt was pending, and an alive worker's engine has no deadline.
- **Fix:** A failed replica is asked again once a pending attempt has run three heartbeat intervals longer than its own did, and then whenever that attempt's age has doubled.
- **Cost:** A query that crashes some engines while another computes or hangs crashes them up to ten times each in 30 minutes. One that crashes all after equal times still does so twice.
- **Test:** `TestSilentEngineDoesNotPreventTheRetryOfOthers`, `TestAttemptsOfAQueryThatCrashesEnginesAreBounded`.
