# A worker that refused one gateway and served none was never quarantined

- **Found by:** an independent tester (a model) of the router.
- **Symptom:** A worker that [served only audits](worker-serves-only-audits.md) still counted toward floors if the second gateway was idle, or if it answered the only gateway with 404.
- **Cause:** The leader waited for the idle gateway's report. A gateway listed a worker as serving after a 404, and reported no unanswered read.
- **Fix:** The only active gateway suffices. One of several suffices after ten times as long, if all send their lists. A 404 counts as serving only for an engine query, and a refusal that ejects a worker is reported as an unanswered read.
- **Cost:** One gateway with a faulty path can cause the quarantine of a worker that serves no other gateway.
- **Test:** `TestWorkerThatServesNoGatewayIsQuarantinedWithoutAFailedAudit`, `TestOtherActiveGatewayOnlyDelaysTheQuarantineOfARefusingWorker`, `TestEjectedWorkerIsQuarantinedOnlyIfItsRefusalsRecur`, `TestWorkerThatLacksEveryCopyIsReportedAndNeverListedAsServing`.
