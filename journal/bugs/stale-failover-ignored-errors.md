# Failover from a stale gateway ignored errors

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** 24 of 60 queries returned deleted rows, and 27 a false gap, beside a current gateway.

**Cause.** A current gateway's error was discarded, and the stale mark of an error was not read.

**Fix.** Errors and answers are classified alike, and any current response wins.

**Cost.** None beyond that of [the stale default](stale-answer-hidden.md).

**Tests.** `TestConcurrentQueriesPreferAnyCurrentResponse`.
