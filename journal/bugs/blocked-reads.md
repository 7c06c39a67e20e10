# An idle gateway refused a healthy read behind blocked ones

- **Found by:** an independent tester (a model) of the fixes to credentials and admission.
- **Symptom:** After over about 300 reads of a chunk with paused holders, the same client's healthy read got `gateway_overloaded`. Behind 200 it took 8.4 s, and with a8b0061, since reverted, it was refused too.
- **Cause:** Without answers the limit grows by 20 queries a second, so that an outage's backlog stays queued. The queue was in arrival order, and knew nothing of chunks.
- **Fix:** The selector predicts whether a query's first chunk would block. While the next query would, and CPU time is idle, the others are admitted first. Only the order changes, so a wrong prediction starts no further query. A faster growth would only have moved the threshold.
- **Cost:** One pass over the queue every 50 ms while its head is blocked. A replica that has just completed an answer counts as healthy for a heartbeat interval. The blocked reads themselves are still refused after 15 s in the queue.
- **Test:** `TestHealthyReadOvertakesQueuedReadsOfSilentWorkers`, `TestWrongPredictionOfBlockingStarvesNoQuery`, and `TestHealthyQueryBehindManyBlockedQueriesIsAdmitted`. The last now has 5,000 blocked queries instead of 500, and bounds the healthy one's wait by 150 ms. It no longer forbids the refusal of blocked ones, which `TestLongOutageBoundsTheWait` demands.
