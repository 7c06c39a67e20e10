# A detour ended an engine's answer early

**Found by** an independent tester (a model) of the clients, from a lead. No release had the bug.

**Symptom.** With `require_agreement=false`, an engine had sent a header and was computing when the gateway's link to it failed. The second run on that worker, by a detour, failed after the header and ended its response normally. The client got 18 of 798 bytes with status 200.

**Cause.** A further request may end an answer only after it has added bytes. [Detours](engine-answer-has-one-request.md) were exempt, as if two runs on one worker were one run.

**Fix.** Only an answer that an agreement will check keeps the exemption. Otherwise, a detour that adds no byte makes the stalled request count as broken, so another replica continues the answer, or the query is aborted.

**Failed attempt.** Only removing the exemption, and waiting for the first request, hung every such query, also with agreement, and ran the engine again every 7 s. Another tester (a model) found that.

**Cost.** Without agreement, a link that fails between an answer's last byte and its end aborts the query, [as a break does](stalled-engine-holds-its-answer.md). Before the first byte, any run may give the whole answer, also an empty one.

**Tests.** `TestShorterAnswerOfADetourDoesNotEndAnEngineAnswer`, `TestAgreementConfirmsTheEndOfADetoursAnswer`.
