# A small batch of wide ranges stopped the schedulers

- **Found by:** an independent tester (a model) of the memory limits.
- **Symptom:** 2,000 refused deletions of 200,000 chunks each made the cluster unavailable for over a minute.
- **Cause:** log entries and the steps of a dry run were bounded in bytes or requests, not in work.
- **Fix:** the leader counts the chunks and pending changes in the requests' ranges, and ends an entry at 16,384. The state counts again from command version 3 on, because earlier requests can enlarge the dataset. The remaining requests form further entries. One name has one such entry in progress. Beside that batch, a put took 1.0 s (one run).
- **Cost:** each range is visited twice more, up to the limit, and each revert takes its own commit. One request is never split.
- **Tests:** `TestWorkOfOneEntryIsBounded`, `TestBatchOfWideRangesIsAnsweredInOrder`, `TestAuthorHasOneExpensiveBatchAtATime`.
