# Readers of a long row deadlocked on the gateway's memory

- **Found by:** an independent tester (a model) of the read path.
- **Symptom:** 40 fast readers of a row of 10 MB stood still for 30 s, and 17 or 18 answers were aborted.
- **Cause:** Each held its buffer while it waited for a larger one.
- **Fix:** A transfer that is refused memory ends, waits with none, and requests the row again. The timeout of a started answer restarts whenever a waiting query gets memory. The buffer is released once short rows follow.
- **Cost:** The start of the row is transferred again: those 40 reads take 22 s, and 13 s on 673dc45, which has no memory limit.
- **Test:** `TestReaderOfALongRowHoldsNoMemoryWhileItWaits`, `TestBufferOfALongRowIsReleasedAtShortRows`.
