# A worker that failed half of its test reads counted toward floors

**Found by** a review (by a model) of the eased tests.

**Symptom.** A worker that refused every second read was never quarantined.

**Cause.** Its score was failed tests minus passed ones, which rises only above one half.

**Fix.** A second score counts each failure twice, so it rises above one third. Such a rate can also come from the gateway's own link. So the gateway ignores that score while a quarter of its randomly drawn tests fail. A quarantine still needs most gateways, and the leader's link has no part in it.

**Failed attempt.** One score whose weight followed that rate: what a bad link had added before the rate rose never drained at exactly one half.

**Cost.** Two retests after a single failure instead of one. A fleet of two workers cannot tell one such worker from a bad link, and keeps the former rule.

**Tests.** `TestWorkerThatFailsHalfOfItsTestReadsIsReported`, `TestWorkerThatFailsARandomHalfOfItsTestReadsStaysReported`; for the healthy cases, `TestWorkerOnALossyLinkIsNotReported` and `TestGatewayThatLosesHalfOfAllTestReadsReportsNoWorker`.
