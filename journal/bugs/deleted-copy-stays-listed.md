# A deleted copy counted until the scrub

- **Found by:** an independent tester (a model) of the known issues.
- **Symptom:** A chunk that nobody read stayed below its floor, unnoticed.
- **Cause:** Only a read or the scrub opened a copy.
- **Fix:** Every 15 heartbeat intervals, the worker opens each copy, and checks its size and its metadata header. The copy was replaced after 24 s.
- **Cost:** Two opens for each copy in 30 s.
- **Test:** `TestDeletedCopyIsReportedWithoutARead`.
