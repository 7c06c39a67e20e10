# Concurrent filters with long lists of values were refused

**Found by** an independent tester (a model) of the fix for [long lists of fields](long-field-list.md).

**Symptom.** Of 200 connections that repeated a filter with 3,500 values, a fifth got `too_many_queries` after 1 s. v0.4.0 served all.

**Cause.** The reservation for the parsed filter precedes the admission queue, and had the timeout of a running query's buffer, in no order.

**Fix.** It waits in order of arrival, for `--queue-timeout`. A waiting request holds only its header. Reserving after the admission would not help: queries that wait for a processor or a worker raise the concurrency limit, so all 200 can be admitted.

**Tests.** `TestLongFiltersWaitForMemoryUntilTheQueueTimeout`, `TestParsedFiltersOfConcurrentQueriesAreLimited`.
