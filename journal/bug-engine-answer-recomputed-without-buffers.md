# An intact engine answer was computed again while the gateway's buffers were full

- **Found by:** a developer (a model), as the remainder of [an earlier fix](bug-engine-read-ahead-discarded.md).
- **Symptom:** With `require_agreement=false` and all 128 MiB of buffers in use, each answer above 256 KiB that had waited was computed twice, so a query ran one chunk at a time.
- **Cause:** Only reading past the socket buffers showed whether the worker had aborted the answer.
- **Fix:** A worker gives each engine answer an ID. A gateway without free buffers asks whether that answer is intact, and the worker then restarts its stall time. Without a confirmation within 2 s, the answer is computed again as before. A temporary file was rejected: it needs a limit too, and can be memory.
- **Cost:** One new path and header of the worker, and one round trip for each such answer. A worker remembers 4,096 answers, and a finished one for a minute. A nondeterministic answer that breaks after the confirmation ends in an explicit abort, as one that never waited does.
- **Test:** `TestEngineAnswerIsComputedOnceWithoutFreeBuffers`, `TestAbortedEngineAnswerIsRequestedAgainWithoutFreeBuffers`, `TestOnlyAnIntactEngineAnswerIsConfirmed`.
- **Regression:** [The answer of a failed engine was confirmed](bug-confirmed-answer-of-failed-engine.md).
