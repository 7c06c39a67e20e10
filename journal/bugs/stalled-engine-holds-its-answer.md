# One engine failed a query by stalling, or by breaking after its last byte

**Found by** an independent tester (a model) of the known issues, and the developer (a model) of the [failover](engine-answer-has-one-request.md).

**Symptom.** With `require_agreement=false`, an engine that stalled or trickled on a running worker held the query until it timed out. A connection that broke after the answer's last byte aborted it. That needs no exact timing: a selective scan can compute for long after its last row.

**Cause.** No backup runs beside a running worker, because a stalled engine and a healthy one that computes send the same bytes, and [early backups harmed healthy queries](backups-harm-healthy-engine-answers.md). A replacement that ends at the break is always refused, because a failing engine can end after a header that all share.

**Not fixed.** `TestTricklingOrStalledEngineIsOvertaken` and `TestEngineAnswerOutlastsABreakAfterItsLastByte` are expected failures.

**Failed attempt.** After half of `max_query_duration`, an answer without progress got one backup, which continued it once it was ahead. An answer also ended once the whole answers of two operators ended at the returned bytes. That [truncated](backup-truncates-running-engine-answer.md) healthy answers, and made others [time out](backup-times-out-unordered-engine-answer.md), so both rules were undone.

**Why no narrower rule was kept.** Up to its deadline, a stalled engine sends the same bytes as a healthy one that computes, so a rule that displaces one displaces the other. A backup that is ahead may not finish, and one that has finished may have failed. Two operators could confirm an end only after a break, but a query that makes every engine fail can break one response and end the others normally. The gateway would turn that error into a truncated answer. The end of another run says nothing about the end of the one that broke.

**Tests.** `TestShorterAnswerDoesNotEndABrokenEngineAnswer`, which the attempt had limited to one operator, and `TestOneShorterAnswerAtEachBreakDoesNotEndAnEngineAnswer`.

`TestThirdEngineAnswersAfterTwoStallOrBreak` is expected to fail for the same reason: the first engine stalls, so no other is asked, and the healthy third one is never reached.
