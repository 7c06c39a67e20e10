# An engine's answer depended on one request

**Found by** independent testers (models) of the known issues and of the gateways.

**Symptom.** Without agreement, an engine that broke within its answer aborted the query, and one that stalled held it until `max_query_duration`. With or without it, a link that failed or dropped large packets held a request that had been sent for 150 s, without a detour.

**Cause.** A request could be neither replaced after its first byte, nor repeated while it was pending.

**Fix.** `engineStream` runs further requests beside a silent one, and never aborts that. It hashes each answer, and a request continues the stream only if it has repeated all returned bytes. Two events start one:

| event | further request |
| --- | --- |
| the path check finds that the worker answers only through other nodes | the same worker, by a detour |
| every request has broken, or its worker has stopped | any other replica, and last the same one |

Each of the regressions of the [first](one-worker-holds-a-read.md) [attempts](silent-attempts-are-never-examined.md) has its rule. One faulty engine cannot overtake a healthy one, because nothing overtakes a running worker. A link that returns delivers the first computation. 30 queries on busy uplinks make 30 requests.

**Cost.** Each answer is hashed once more.

**Limits.** An answer that no second run repeats cannot be continued by any rule. A running worker that stalls or trickles keeps its answer, and a break after the last byte aborts the query. A [first](backups-harm-healthy-engine-answers.md) and a [second](stalled-engine-holds-its-answer.md) rule for those cases were undone.

**Tests.** `TestBrokenEngineAnswerContinuesOnAnotherReplica`, `TestRunningEngineQueryNoticesAFailedLink`, `TestEngineQueryOnALinkThatDropsLargePacketsGetsADetour`, and the tests in `router/engine_sources_test.go`.
