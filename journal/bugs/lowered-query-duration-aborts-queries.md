# Lowering max_query_duration aborted running engine queries

**Found by** an independent tester (a model) of the core.

**Symptom.** A running query of several chunks failed with `chunk_unavailable` once the setting was below the engine's time for one chunk.

**Cause.** Workers applied the new value to each response at once, whereas the query and the retention kept the former one.

**Fix.** A worker allows a former value for as long as a query with it can run.

**Cost.** For that time, a client that stops reading can pin a copy as long as before. A worker that restarts meanwhile knows only the new value.

**Tests.** `TestRunningQueryOutlastsALoweredDuration`, `TestFormerQueryDurationExpires`.
