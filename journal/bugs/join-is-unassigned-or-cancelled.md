# Nobody built the whole copy that an engine query needed

**Found by** the history check on a busy machine, and by an independent tester (a model) of the fixes to the readers.

**Symptom.** Engine queries of a chunk in parts waited through a whole outage of the schedulers. A query that had sent bytes was aborted if one of two whole copies failed after a correction.

**Cause.** The join was assigned one commit after the publication. A joiner asked a scheduler for each part's holders only when it reached that part, and forgot them after any failure; the stricter history check showed that in 5 of 12 clusters after the first fix. A lookup at the order's arrival still left one round trip, which held a query for 26 s in one of 24 clusters. In a small fleet, the join also yielded to every later correction. And a correction cancels the join of what it replaces, which nothing resumed.

**Fix.** In a fleet with an engine, the step that publishes a change also assigns its joins, at the priority of a correction. The order names the holders of its parts, and the worker keeps them until a scheduler names others. It looks up those that an order lacks: from v0.4.0, or beyond 1 MiB of an assignment. A query that cannot restart, and lacks whole copies of a replaced version, reports it as unserved, and the leader resumes the join up to the floor. Both are decisions of the planner: `Apply` is unchanged. The wait of a query for spare copies is deleted, because it needs only the copies of its agreement.

**Cost.** In a small fleet with an engine, joins delay later corrections and repairs. A resumed join downloads a replaced version. A query that it cannot help fails up to `repair_delay` later.

**Limits.** Only a leader assigns a download. So a query still waits during an outage of the schedulers if too many joiners fail, or if no worker had a free download slot at the publication. And each correction can still cancel a join that takes longer than `repair_delay`. The expected failures are `TestEngineQueryNeedsNoLeaderAfterTwoJoinersFail`, `TestEngineQueryNeedsNoLeaderAfterAPublicationWithoutJoiners` and `TestRepeatedCorrectionsLeaveASlowJoinWholeCopiesForEngines`.

**Tests.** `TestJoinNeedsNoSchedulerAfterItsOrder`, `TestOrderOfAJoinNamesHoldersWithinTheMessageLimit`, `TestCommitThatPublishesPartsAssignsTheirJoin`, `TestJoinNeedsNoSchedulerAfterItsFirstRange`, `TestJoinForEnginesYieldsToNoLaterCorrection`, `TestStartedEngineQueryOutlastsAFailedEngineAndACorrection`, `TestQueryOfSeveralChunksOutlastsTheLossOfALaterOnesSpareCopy`, `TestJoinOfAReplacedVersionResumesOnlyIfAQueryNeedsIt`.
