# Audits consumed the capacity of a worker of 673dc45

- **Found by:** an independent tester (a model) of the router. It is a regression of [an earlier fix](worker-serves-only-audits.md).
- **Symptom:** A healthy worker of 673dc45 with `--query-capacity 0.1/s` was quarantined for serving no gateway.
- **Cause:** That release charges audits to the capacity. An audit retried a refusal 200 times, and so took each token before a gateway did.
- **Fix:** An audit of such a worker does not retry, since its overload is inconclusive anyway.
- **Cost:** More audits of a busy worker of that release are inconclusive.
- **Test:** `TestAuditClassifiesAWorkersAnswers`.
