# Engine queries without agreement ran one chunk at a time

- **Found by:** an independent tester (a model) of the fixes to gateways and workers.
- **Symptom:** A query of 40 answers of 300 kB, which had taken 11 s, timed out at 30 s after 60 engine calls.
- **Cause:** Every answer above 256 KiB that had waited was [requested again](bug-preemption-aborts-engine-answers.md), which made the next ones wait too.
- **Fix:** The gateway buffers such an answer, and keeps it if it ends within 16 MiB and 1 s. A longer one may have been aborted behind the buffered bytes, and is still requested again.
- **Cost:** Up to 128 MiB for each gateway, and up to 1 s more before an answer is requested again.
- **Test:** `TestIntactEngineAnswerIsKeptAfterWaitingUnread`.
