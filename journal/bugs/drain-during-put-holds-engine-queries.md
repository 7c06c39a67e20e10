# A drain during a put held the chunk's engine queries

**Found by** an independent tester (a model) of the core.

**Symptom.** One of two operators was drained while a chunk's parts were downloaded. The chunk became visible with one whole copy, and its engine queries waited for all of `max_query_duration`. With three operators the queries worked, but the join took a retention.

**Cause.** The publication counts the parts of draining workers, but those got no whole copy, and their parts could not be retired without a second operator. With three operators the parts were retired, and the join still waited for their records to go.

**Fix.** While any worker has an engine, a join that has fewer than two operators, and that no usable worker can take, goes to a draining worker with an unretired part. That drain already waits for the chunk. This is a decision of the planner. A join also no longer awaits a draining worker whose copies are all retired, which is a rule of command version 5.

**Cost.** A draining worker downloads one chunk, and its drain waits for that copy's replacement and retention. That is needless if another operator's workers were unusable only briefly.

**Tests.** `TestJoinForEnginesUsesADrainingWorkerAsItsSecondOperator`, `TestJoinRetriesAFailedDownloadOfADrainingWorker`, `TestJoinWithoutEnginesUsesNoDrainingWorker`, `TestJoinDoesNotAwaitTheRetiredPartsOfADrainingOperator`.

**A further hang,** found by an independent tester (a model) of this fix. At a floor of 4, the join awaited a draining holder's operator although that had its copy, so no further copy was assigned and the drain did not end. That operator now counts (`TestWholeCopyOfADrainingWorkerHoldsNoJoin`).
