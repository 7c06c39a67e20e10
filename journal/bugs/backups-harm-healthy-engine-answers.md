# Backup requests aborted and refused healthy engine queries

**Found by** an independent tester (a model) of the [fix](engine-answer-has-one-request.md) that added them.

**Symptom.** With `require_agreement=false` and no fault, 14 of 400 answers whose row order varies were aborted. And engines that streamed 100 bytes a second, at 71% of their capacity, computed 32 queries 70 times, and refused 4 to 6.

**Cause.** A running worker that sent under 8 KiB in a silence timeout got a backup, which overtook it once two operators agreed on 256 KiB. Engines can agree on a prefix by chance, and then differ; the original no longer repeated the returned bytes. And a selective scan looks like a stall, so each query tripled its load.

**Fix.** That rule is undone. No backup runs beside a running worker that has started its answer. A broken answer, a stopped worker and a failed link still get a further request.

**Why not both.** A backup that overtakes only with its whole answer aborts nothing, but needs an unbounded buffer. The refusals have no such remedy. A stalled engine and a healthy one that computes send the same bytes, so any rule starts backups beside healthy ones. Each occupies a slot of an engine, whose capacity nobody knows, and which need not stop when its connection closes. A budget makes the refusals rarer, but an engine's last slot can always go to a backup. A worker could delay a refused query until its backups end, but near capacity that delay displaces later queries. Neither was built.

**Cost.** Without agreement, an engine that stalls within its answer on a running worker again holds the query until `max_query_duration`. That takes a fault, and the two regressions took none. `TestTricklingOrStalledEngineIsOvertaken` is an expected failure again. A [later rule](stalled-engine-holds-its-answer.md) was undone too.

**Tests.** `TestPausedEngineAnswerOutlastsReplicasThatAgreeOnlyOnAPrefix`, `TestSelectiveScanOfARunningWorkerIsComputedOnce`, `TestTricklingEnginesEndInATimeout`.
