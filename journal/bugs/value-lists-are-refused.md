# Concurrent filters with long lists of values were refused

**Found by** an independent tester (a model) of the fix for [long lists of fields](long-field-list.md).

**Symptom.** Of 200 connections that repeated a filter with 3,500 values, a fifth got `too_many_queries` after 1 s. v0.4.0 served all.

**Cause.** The reservation for the parsed filter precedes the admission queue, and had the timeout of a running query's buffer, in no order.

**Fix.** It waits for `--queue-timeout`, and leaves the last 8 MiB to earlier arrivals. A strict order failed: each waiter polls, so the queue advanced by two requests in 50 ms although memory was free, and another tester (a model) saw 91 queries/s instead of 2,035. A waiting request holds only its header. Reserving after the admission would not help: queries that wait for a processor or a worker raise the concurrency limit, so all 200 can be admitted.

**Tests.** `TestFilterOvertakesAWaiterOnlyWhileMemoryRemainsForIt`, `TestLongFiltersWaitForMemoryUntilTheQueueTimeout`, `TestParsedFiltersOfConcurrentQueriesAreLimited`.
