# One Parquet file ended the schedulers and a gateway

**Found by** an independent tester (a model) of the guards.

**Symptom.** A file with a field name of 60 MB ended the leader, and then its successor. 32 requests for its dataset's description ended a gateway.

**Cause.** Only the footer had a limit. Quoting multiplied the name, each check and request kept its own description, and the caches counted entries.

**Fix.** `ReadSchema` refuses a schema whose escaped size would exceed 8 MiB, before it builds it. The caches take only schemas of up to 64 KiB. A gateway charges a larger one to its budget without waiting, and at most four of the leader's checks hold one.

**Cost.** Files with more than about 150,000 columns are refused. One that is already visible keeps its rows, but its dataset has no description while it is the last chunk.

**Tests.** `TestOversizedSchemaIsRefused`, `TestWideSchemaIsWithinItsEstimatedSize`.
