# One engine failed a query by stalling, or by breaking after its last byte

**Found by** an independent tester (a model) of the known issues, and the developer (a model) of the [failover](engine-answer-has-one-request.md).

**Symptom.** With `require_agreement=false`, an engine that stalled or trickled on a running worker held the query until it timed out. A connection that broke after the answer's last byte aborted it. That needs no exact timing: a selective scan can compute for long after its last row.

**Cause.** No backup ran beside a running worker, because a stalled engine and a healthy one that computes send the same bytes, and [early backups harmed healthy queries](backups-harm-healthy-engine-answers.md). A replacement that ended at the break was always refused, because a failing engine can end after a header that all share.

**Fix.** The deadline tells the two engines apart. After half of `max_query_duration`, an answer without progress gets one backup at a time. It continues the answer by the existing rule: only after it has repeated every returned byte. An answer ends at a break once the whole answers of two operators end there, which is the evidence that agreement requires.

**Cost.** A stall still costs half of `max_query_duration`. A healthy, sparse answer that takes longer than that is computed a second time for its remaining time, which adds under half of its load. If its output also varies between runs, a backup that gets ahead replaces it, and may end later than it would have. With only one operator left, a break after the last byte still aborts.

**Replaced test.** `TestShorterAnswerDoesNotEndABrokenEngineAnswer` let all three operators send the same whole, short answer, and demanded its refusal. A query with agreement returns that answer, and the gateway's input was that of `TestEngineAnswerOutlastsABreakAfterItsLastByte`, which demands the opposite. `TestShorterAnswersOfOneOperatorDoNotEndABrokenEngineAnswer` has its faults and its assertion, with one operator.

**Tests.** Those two, `TestTricklingOrStalledEngineIsOvertaken`, `TestOneShorterAnswerAtEachBreakDoesNotEndAnEngineAnswer` and `TestSlowEngineAnswerGetsOneBackupAfterHalfOfTheQueryDuration`.
