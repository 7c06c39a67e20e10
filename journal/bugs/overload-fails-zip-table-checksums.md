# An overload of over 5 s failed the first reads of ZIP tables

**Found by** an independent tester (a model) of the fixes to the checks.

**Symptom.** Of 48 concurrent first reads of large tables, some failed at `--query-capacity 3/s`.

**Cause.** Once the gateway no longer downloaded a table from overloaded workers, the timeout of the request for its CRC ended the read.

**Fix.** The gateway asks again until the query's deadline.

**Cost.** Under a lasting overload, such a read fails only after `max_query_duration`.

**Test.** `TestChecksumOfALargeZipTableOutlastsALongOverload`.
