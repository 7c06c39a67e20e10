# Long engine queries got healthy workers quarantined

- **Found by:** an independent tester (a model) of the clients. It is a regression since 673dc45.
- **Symptom:** With 1,200 engine queries of one chunk computing for minutes, 680 of 4,338 row reads failed, and three of six workers were quarantined.
- **Cause:** The queries held all 1,024 responses of each holder, which then refused every other read.
- **Fix:** Engine queries hold at most 896. A saturated worker also [admits one read of a starved gateway](busy-worker-starves-gateway.md) beyond its memory limit.
- **Cost:** A worker runs 128 fewer engine queries at once.
- **Test:** `TestPendingEngineQueriesLeaveMemoryForOtherReads`.
