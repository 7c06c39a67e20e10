# A burst collapsed workers with an upload limit

- **Found by:** independent testers (models) of the workers and of the read path.
- **Symptom:** Of 500 reads, all aborted, every worker was quarantined, and the idle cluster answered nothing for minutes.
- **Cause:** The limiter's queue had no bound, so every response looked stalled. Cancelled reservations left debt, and audits waited behind it.
- **Fix:** A round of the queue takes 100 ms, only its head takes tokens, and excess reads get 429 before their first byte. Audits are never refused. A started answer waits longer for an overloaded replica.
- **Cost:** The excess of a burst is refused, not queued: 191 of those 500 reads complete, and 309 get `workers_overloaded`.
- **Test:** `TestUploadLimitFinishesAdmittedReadsAndRefusesTheRest`, `TestCancelledReadsAndPeersDoNotDelayAGateway`, `TestStartedAnswerWaitsForOverloadedReplicas`.
