# A recompressed file missed its marker

**Found by** an independent tester (a model) of publishing.

**Symptom.** The rerun of a failed job compressed the same rows again, and undid a correction.

**Cause.** The marker's name had the hash of the compressed bytes, which include a time.

**Fix.** It has the hash of the decompressed bytes.

**Cost.** A compressed file is decompressed twice, concurrently.

**Test.** `TestRecompressedFileFindsItsMarker`.
