# A first chunk that could not fit blocked its opaque dataset

- **Found by:** an independent tester (a model) of the change rules.
- **Symptom:** after a first import with a mistaken size, puts of other ranges stayed pending.
- **Cause:** an opaque chunk waits for the format of the first chunk, which no worker downloaded.
- **Fix:** the leader reads the first object from the origin, which detects its format or fails its change.
- **Cost:** one more read of that object, if an opaque chunk waits for it.
- **Tests:** `TestFirstChunkWithAnExcessiveSizeBlocksNoOpaqueChunk`, `TestOpaqueChunkWaitsForTheFormatOfTheFirstChunk`.
