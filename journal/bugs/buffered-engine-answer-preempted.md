# A worker preempted an answer while the gateway forwarded its buffer

- **Found by:** an independent tester (a model) of the fixes to the router.
- **Symptom:** Under load, nondeterministic answers of 40 MB were aborted at about 20 MB, for clients that read at 2 MB/s.
- **Cause:** Since 8eddfcf, the gateway forwarded its [buffer of 16 MiB](engine-read-ahead-discarded.md) without reading the connection.
- **Fix:** The buffer is a FIFO. Until the answer ends, each forwarded byte is replaced by one from the connection.
- **Cost:** Such an answer keeps its share of the 128 MiB until it ends, and its client stays one buffer behind the engine, also while the engine pauses.
- **Test:** `TestBufferedEngineAnswerKeepsReadingItsWorker`.
