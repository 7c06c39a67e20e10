# A worker that refused every read counted toward floors

- **Found by:** a review by a model; an independent tester (a model) reproduced it.
- **Symptom:** After 150 s of 429, or of 503 with one gateway, it was neither named nor replaced.
- **Cause:** Gateways did not report 429, and audits took both statuses as inconclusive.
- **Fix:** Such a refusal requests an audit, unless the worker has recently served that gateway. The audit failed after 200 refusals in a row, which a busy worker of an earlier release is unlikely to give. A first attempt needed eight refusals at a gateway, and took 142 s, because the first one steers reads away.
- **Replaced:** An audit now fails only on an invalid proof, and gateways' [test reads](../../docs/protocol.md#quarantine) find a worker that refuses. `TestRefusedReadFailsAnAudit` is an expected failure.
- **Not restored:** That test needs one 403 or 503 to fail the audit. A worker's real query server answered a proven read with 503 while its process had no free file descriptor, and with 200 just afterwards. A lack of memory is classified likewise, and v0.4.0 has the same default status. A failed audit quarantines at once, without the limit of a third of the fleet, and any complaint starts one. So a peak of load could quarantine every busy worker. A rule for 403 alone would catch nobody: no released worker has a reason to give it to a scheduler, and a modified one can answer 404 or 429. To require refusals for `repair_delay` would be no faster than the test reads.
- **Cost:** An overloaded fleet gets more audits, at most 16 at once. A worker that deliberately serves only audits [needs another rule](worker-serves-only-audits.md).
- **Test:** `TestWorkerThatIsAlwaysOverloadedIsAudited`, `TestAuditClassifiesAWorkersAnswers`.
