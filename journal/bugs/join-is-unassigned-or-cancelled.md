# Nobody built the whole copy that an engine query needed

**Found by** the history check on a busy machine, and by an independent tester (a model) of the fixes to the readers.

**Symptom.** Engine queries of a chunk in parts waited through a whole outage of the schedulers. A query that had sent bytes was aborted if one of two whole copies failed after a correction.

**Cause.** The join was assigned one commit after the publication. A joiner asked a scheduler for each part's holders only when it reached that part, and forgot them after any failure; the stricter history check showed that in 5 of 12 clusters after the first fix. A lookup at the order's arrival still left one round trip, which held a query for 26 s in one of 24 clusters. In a small fleet, the join also yielded to every later correction. And a correction cancels the join of what it replaces, which nothing resumed.

**Fix.** In a fleet with an engine, the step that publishes a change also assigns its joins, at the priority of a correction. The order names the holders of its parts, and the worker keeps them until a scheduler names others. It looks up those that an order lacks: from v0.4.0, or beyond 1 MiB of an assignment. A query that cannot restart, and lacks whole copies of a replaced version, reports it as unserved, and the leader resumes the join up to the floor. Both are decisions of the planner: `Apply` is unchanged. The wait of a query for spare copies is deleted, because it needs only the copies of its agreement.

**Cost.** In a small fleet with an engine, joins delay later corrections and repairs. A resumed join downloads a replaced version. A query that it cannot help fails up to `repair_delay` later.

**Second fix.** A publication assigned no join if no worker had a free download slot, and each correction cancelled a join that took longer than `repair_delay`. The publishing step now queues the join on busy workers too. A correction waits for as long as the join has received a byte within `repair_delay`; a deletion keeps the timeout, because it starts no further join. So a correction can wait for a whole download of the chunk that it replaces. Tests: `TestCommitThatPublishesPartsAssignsMoreJoinsThanDownloadSlots`, `TestRepeatedCorrectionsLeaveASlowJoinWholeCopiesForEngines`, `TestJoinWithoutProgressDelaysACorrectionOnlyForTheRepairDelay`.

**Limits.** An engine reads a whole file, agreement needs those of two operators, and only a leader may assign a copy, because only it can keep capacities. So without a leader no answer is possible once two of three joiners have failed, as for an ordinary chunk that has lost two of three holders; further joiners would only raise that number. The same holds if no usable worker had the space at the publication. The one rule that covers both is to publish only whole copies, which is `--parts=false`, and the default while most workers have an engine. The expected failures are `TestEngineQueryNeedsNoLeaderAfterTwoJoinersFail` and `TestEngineQueryNeedsNoLeaderAfterAPublicationWithoutJoiners`.

**Tests.** `TestJoinNeedsNoSchedulerAfterItsOrder`, `TestOrderOfAJoinNamesHoldersWithinTheMessageLimit`, `TestCommitThatPublishesPartsAssignsTheirJoin`, `TestJoinNeedsNoSchedulerAfterItsFirstRange`, `TestJoinForEnginesYieldsToNoLaterCorrection`, `TestStartedEngineQueryOutlastsAFailedEngineAndACorrection`, `TestQueryOfSeveralChunksOutlastsTheLossOfALaterOnesSpareCopy`, `TestJoinOfAReplacedVersionResumesOnlyIfAQueryNeedsIt`.
