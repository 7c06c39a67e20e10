# Audits quarantined busy workers of 673dc45

- **Found by:** an independent tester (a model) of the read path.
- **Symptom:** Under 200 readers, up to 2 of 3 workers at their query capacity were quarantined within 25 s.
- **Cause:** An audit failed after 200 refusals. That release counts audits against the capacity, which gateways' retries use up.
- **Fix:** Below feature level 2, overload makes an audit inconclusive, unless the declared capacity is below 0.1/s.
- **Cost:** A worker of 673dc45 that falsely claims overload [needs another rule](worker-serves-only-audits.md).
- **Test:** `TestAuditExcusesOverloadOnlyForAnEarlierReleaseWithUsableCapacity`, `TestAuditClassifiesAWorkersAnswers`.
