# Failing engine queries and rare reads quarantined an honest worker

- **Found by:** an independent tester (a model) of the clients, as a regression of [an earlier fix](one-read-excuses-all-refusals.md).
- **Symptom:** Failing engine queries used up a worker's query capacity, and rows were read every 45 s. The worker was quarantined after 144 s.
- **Cause:** Those queries no longer count as served, and the worker's exemption existed only from 10 s to 40 s after a refusal. Reads that were further apart never got one.
- **Fix:** While no refused gateway waits, any read is exempt if the worker has served none for 10 s. So a rare read needs no earlier refusal.
- **Cost:** None on average: the read is charged to the query capacity, and delays the next engine query.
- **Test:** `TestRareReadsAreServedDuringAFloodOfEngineQueries`.
