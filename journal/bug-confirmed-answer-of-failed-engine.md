# A worker confirmed an answer whose engine had failed

- **Found by:** an independent tester (a model) of [an earlier fix](bug-engine-answer-recomputed-without-buffers.md), which caused it.
- **Symptom:** While the gateway's buffers were full, an engine crashed during a nondeterministic answer that waited unread. The query was aborted, although another replica could have served it.
- **Cause:** The worker's handler was blocked in a write, and had not read the engine's error. It confirmed every answer that it had not preempted.
- **Fix:** A running answer is confirmed only once the worker has received its end, and verified the file after that.
- **Cost:** Without free buffers, other answers are computed again, as before the earlier fix. A batch ends at 16 MiB or 1 s, or earlier if memory is short.
- **Test:** `TestUnreadAnswerOfAFailedEngineIsNotConfirmed`. `TestOnlyAnIntactEngineAnswerIsConfirmed` required the confirmation of an unread 40 MiB. It now preempts an answer of one batch, and that requirement is the test below.
- **Open:** `TestIntactEngineAnswerOfSeveralBatchesIsConfirmed` is expected to fail. An engine's close queues behind its unread bytes, so only buffering them would distinguish the two cases.
