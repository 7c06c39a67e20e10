# A restarted worker forgets what running queries still need

**Found by** an independent tester (a model) of the guards, and by reading the fix of a [lowered query duration](lowered-query-duration-aborts-queries.md).

**Symptom.** After the tunnels had moved, a rolling restart of the workers made a gateway without schedulers fail with `chunk_unavailable`. A worker that restarts after `max_query_duration` was lowered aborts responses to queries that began under the former value.

**Cause.** `tunnel.retainedUntil` and `queryDurationLimit` are only in memory. `worker.json` has just the present route.

**Not fixed.** The worker must store the former relays and durations, each with its remaining time.

**Tests.** `TestRestartedWorkerKeepsItsRetainedTunnels` and `TestRestartedWorkerAllowsAFormerQueryDuration` are expected failures.
