# Request headers from two addresses took the gateway's buffer memory

- **Found by:** an independent tester (a model) of the read path.
- **Symptom:** After 300 POST headers without bodies, a third address got 429 for long rows and chunked queries.
- **Cause:** A body was reserved in full before it arrived, and each address could take 75% of the total.
- **Fix:** A body is reserved as it arrives. In all three budgets, an address gets 75% of what the others leave.
- **Cost:** A body may reserve up to twice its size.
- **Test:** `TestUnsentBodiesReserveNoMemory`, `TestUnreadErrorsAreLimitedInNumberAndTime`.
