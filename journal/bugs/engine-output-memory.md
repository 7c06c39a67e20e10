# Unread engine output crashed workers

- **Found by:** an independent tester (a model) of the read path.
- **Symptom:** About 20 clients that read nothing exhausted three workers of 1 GB.
- **Cause:** Each query kept a batch of 16 MiB, and nothing bounded their number.
- **Fix:** Responses, bodies and batches reserve memory first, in the budget that the scheduler already had. Batches shrink to 1 MiB before queries are refused. A refusal aborts one response that has been unread for 2 s, so idle clients cannot exclude others; the gateway resumes it without blaming the worker.
- **Cost:** Under pressure, up to 16 times as many passes over the file. At most 96 long engine answers, and 1,024 responses to gateways, run at once.
- **Test:** `TestUnreadEngineOutputHasBoundedMemory`, `TestUnreadGatewayResponsesYieldToNewOnes`.
