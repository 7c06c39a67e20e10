# The documented proxies failed queries that a gateway answers

**Found by** an independent tester (a model) of the clients.

**Symptom.** Behind nginx, one unready gateway failed half of the engine queries. A filter of 330 addresses failed behind nginx, and one of 600 behind HAProxy.

**Cause.** nginx repeats no POST by default, and both proxies' header buffers are below a gateway's 32 KiB.

**Fix.** `non_idempotent`, which is safe because a gateway only reads, and buffers of 40 KiB.

**Cost.** More memory for each of HAProxy's connections.

**Test.** `TestDocumentedProxiesPassLongFiltersAndEngineQueriesToAReadyGateway`.
