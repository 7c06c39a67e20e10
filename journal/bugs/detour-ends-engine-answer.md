# A detour ended an engine's answer early

**Found by** an independent tester (a model) of the clients, from a lead. No release had the bug.

**Symptom.** With `require_agreement=false`, an engine had sent a header and was computing when the gateway's link to it failed. The second run on that worker, by a detour, failed after the header and ended its response normally. The client got 18 of 798 bytes with status 200.

**Cause.** A further request may end an answer only after it has added bytes. [Detours](engine-answer-has-one-request.md) were exempt, as if two runs on one worker were one run.

**Fix.** The exemption is removed. The first request keeps running, and delivers the end if its link returns.

**Cost.** If the link fails for good between an answer's last byte and its end, that answer ends in an error, [as after a break](stalled-engine-holds-its-answer.md).

**Test.** `TestShorterAnswerOfADetourDoesNotEndAnEngineAnswer`.
