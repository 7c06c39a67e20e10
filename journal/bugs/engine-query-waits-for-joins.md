# An engine query can fail while it waits for whole copies

**[Fixed](engine-query-waits-for-join.md) in v0.5.0.** This note describes v0.4.0, where it gives an explicit error, before the first byte.

At da0809d0, `TestHistoryOfPartsKeepsPromises/seed-1-1-s3` reported one failed engine query of 1,903. It ran from 34.8 to 64.8 s, and ended with `query_timeout` "while it waited for whole copies". Meanwhile the leader was killed, all schedulers were emptied, a worker was paused, corrupted and declared dead, and the leader was isolated. The same seed had passed on the same product code just before, as had 42 clusters with other seeds.

The query's last snapshot and version were from after the recovery, which began at 39 s. So it had restarted at least once, and a restart keeps the deadline. I do not know how long its last wait was, or whether a join had stalled: the failure printed no log of the nodes.

My first guess was an unlimited series of restarts. A test refuted it: restarts are bounded, and the query then fails with `chunk_unavailable`. That is a second way to fail, without any fault, and `TestEngineQueryEndsUnderContinuousCorrections` reproduces it. It does not reproduce the timeout.

Both arise because a successor cancels its predecessor's join, so that a pinned snapshot may never become readable by an engine. Finishing the joins that a query waits for would remove the restarts, and costs the bytes of replaced versions. That is not built. The history's rule is unchanged, so it can fail again.
