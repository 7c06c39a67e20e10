# A mistaken file took the format from an undetected first chunk

- **Found by:** an independent tester (a model) of the change rules.
- **Symptom:** an HTML page, put while a first chunk without an extension was pending, became visible, and rows queries failed.
- **Cause:** the format of the dataset was the first to be detected, not that of the first chunk.
- **Fix:** the leader postpones an opaque result until the first chunk has its format, or has left the head.
- **Cost:** opaque chunks without a stated format wait behind an undetected first chunk.
- **Tests:** `TestOpaqueChunkWaitsForTheFormatOfTheFirstChunk`.
