# The size check misjudged pending chunks

- **Found by:** an independent tester (a model) of the change rules.
- **Symptom:** a put with 2 of 100 rows replaced a pending chunk, and complete corrections were refused.
- **Cause:** the client spread the bytes of a pending change evenly over its keys.
- **Fix:** `ListChunks` with `apply_pending` gives the sizes. A chunk with the same SHA-256 is never smaller. The estimate remains only for a leader of an earlier release.
- **Cost:** a second listing of the replaced ranges, instead of one of the pending changes.
- **Tests:** `TestSizeCheckUsesTheSizeOfEachPendingChunk`.
