# A quarantined worker of b376605 was never released

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** After a fault of 10 s during an upgrade, corrections never became visible.
- **Cause:** Only an audit released a worker, and that release cannot pass one.
- **Fix:** While proofs are optional, its quarantine ends after the minimum time.
- **Cost:** A persistent fault is quarantined again, for longer each time.
- **Test:** `TestOutdatedWorkerIsReleasedWithoutAnAudit`.
