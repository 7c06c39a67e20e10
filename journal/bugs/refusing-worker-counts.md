# A worker that refused every read counted toward floors

- **Found by:** a review by a model; an independent tester (a model) reproduced it.
- **Symptom:** After 150 s of 429, or of 503 with one gateway, it was neither named nor replaced.
- **Cause:** Gateways did not report 429, and audits took both statuses as inconclusive.
- **Fix:** Such a refusal requests an audit, unless the worker has recently served that gateway. The audit failed after 200 refusals in a row, which a busy worker of an earlier release is unlikely to give. A first attempt needed eight refusals at a gateway, and took 142 s, because the first one steers reads away.
- **Replaced:** An audit now fails only on an invalid proof, and gateways' [test reads](../../docs/protocol.md#quarantine) find a worker that refuses. `TestRefusedReadFailsAnAudit` is an expected failure.
- **Cost:** An overloaded fleet gets more audits, at most 16 at once. A worker that deliberately serves only audits [needs another rule](worker-serves-only-audits.md).
- **Test:** `TestWorkerThatIsAlwaysOverloadedIsAudited`, `TestAuditClassifiesAWorkersAnswers`.
