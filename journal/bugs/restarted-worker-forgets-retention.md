# A restarted worker forgot what running queries still needed

**Found by** an independent tester (a model) of the guards, and by reading the fix of a [lowered query duration](lowered-query-duration-aborts-queries.md).

**Symptom.** After the tunnels had moved, a rolling restart of the workers made a gateway without schedulers fail with `chunk_unavailable`. A worker that restarts after `max_query_duration` was lowered aborts responses to queries that began under the former value.

**Cause.** `tunnel.retainedUntil` and `queryDurationLimit` were only in memory. `worker.json` had just the present route.

**Fix.** `worker.json` has the retained relays and the former durations, each with its remaining time, and the present duration, which may be lowered while the worker is off. An expiry by the wall clock would not survive a clock that jumps.

**Cost.** The time that the worker is off does not count, so a tunnel can stay open for one more retention.

**Tests.** `TestRestartedWorkerKeepsItsRetainedTunnels`, `TestRestartedWorkerAllowsAFormerQueryDuration`.
