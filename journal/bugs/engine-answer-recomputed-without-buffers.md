# Engine answers are computed again while the gateway's buffers are full

- **Found by:** the work on [discarded read-ahead](engine-read-ahead-discarded.md), which has the symptom and the cause.
- **Attempt:** In 9a35604 and fe6ef12, the gateway asked the worker whether a waiting answer was intact, and then kept it.
- **Why it was undone:** Independent testers (models) of those commits showed that a confirmed answer can still break: its engine had failed unnoticed, or only its connection was reset. With a nondeterministic engine, the query then aborted, where a new computation succeeds. The first case also limited the gain to answers of a few MiB.
- **Test:** `TestEngineAnswerIsComputedOnceWithoutFreeBuffers` is expected to fail.
