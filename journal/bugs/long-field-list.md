# Long lists of fields ended a gateway

**Found by** an independent tester (a model) of readers.

**Symptom.** 1,000 concurrent requests with 7,500 names in `fields` ended a gateway with 3 GiB.

**Cause.** A parsed filter takes about 50 times its text, and had no reservation. Neither had its copy for each planned Parquet file.

**Fix.** The gateway reserves an estimate among its buffers before it parses `fields` and `where`. Each plan reserves its copy.

**Cost.** One client can run about 100 filters of that length at once. Further ones [wait](value-lists-are-refused.md).

**Tests.** `TestParsedFiltersOfConcurrentQueriesAreLimited`, `TestParsedFilterIsWithinItsEstimatedMemory`.
