# Engine queries without agreement ran one chunk at a time

- **Found by:** an independent tester (a model) of the fixes to gateways and workers.
- **Symptom:** A query of 40 answers of 300 kB, which had taken 11 s, timed out at 30 s after 60 engine calls.
- **Cause:** Every answer above 256 KiB that had waited was [requested again](preemption-aborts-engine-answers.md), which made the next ones wait too.
- **Fix:** The gateway buffers such an answer, and keeps it if it ends, or outlasts 16 MiB or 30 s, by which the socket buffers have drained. One that breaks is requested again. So is one that finds no free memory, which remains open: forwarding it unchecked would abort answers under load.
- **Cost:** Up to 128 MiB for each gateway, and up to 30 s before the first byte of such an answer. With socket buffers above 16 MiB, a preempted nondeterministic answer can end in an explicit abort.
- **Test:** `TestIntactEngineAnswerIsKeptAfterWaitingUnread`, `TestEngineAnswerAboveTheBufferLimitIsComputedOnce`, `TestSlowEngineAnswerIsComputedOnce`.
- **Open, without free buffers:** `TestEngineAnswerIsComputedOnceWithoutFreeBuffers` is expected to fail. Only reading past the socket buffers shows whether the worker has aborted the answer. To forward it unchecked would turn a repeated computation into a failed query. A fix needs a temporary file on the gateway, or a request that asks the worker; neither was attempted.
