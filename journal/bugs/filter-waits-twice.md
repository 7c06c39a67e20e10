# A large filter could wait for twice the queue timeout

- **Found by:** an independent tester (a model), who read the code.
- **Symptom:** On a gateway that is short of both memory and CPU time, a filter of over 64 KiB was refused or started after up to twice `--queue-timeout`.
- **Cause:** The waits for its memory and for its admission each had a whole timeout.
- **Fix:** They share one deadline.
- **Cost:** None.
- **Test:** `TestWaitForFilterMemoryCountsTowardTheQueueTimeout`.
