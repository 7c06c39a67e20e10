# Duplicates of slow engine queries made healthy engines refuse others

- **Found by:** an independent tester (a model) as a lead, and shown by a developer (a model).
- **Symptom:** Three healthy engines with six slots each computed for 16 s before their first byte, at 71% of their capacity. With `require_agreement=false`, they refused 62 requests, and 4 of 32 queries got `engine_failed`.
- **Cause:** Every request that was silent for three heartbeat intervals was sent to a further replica, and then to the next. That doubled the load.
- **Fix:** Only a duplicate can show whether an engine hangs, but one is enough. Each running worker has one permit for duplicates. Its other reads wait until a duplicate has won, or for half of `max_query_duration`. The same load then had 10 refused requests, and no failed query.
- **Cost:** If an engine hangs, its other queries wait for the first duplicate's answer too. If that query is a long one, or the engine hangs only for some queries, they can wait for half of `max_query_duration`. A query that needs more than the other half then times out (`TestLongEngineReadsOutlastAHangingEngine`, an expected failure). Until the first duplicate answers, that load looks like the healthy one above, whose failures needed no fault.
- **Limits:** Each gateway can still occupy a slot of each further replica for each worker, so engines need some spare capacity. With agreement, a slow query still gets a third voter: at the same load, 8 requests were refused, and none of 24 queries failed. A delay that follows recent answers was rejected, because the first queries of a load have none.
- **Tests:** `TestSlowEnginesGetDuplicatesOfOneReadForEachWorker`, and the other tests in `engine_duplicates_test.go`, which bound the cost.
