# The corrected manifest of a failed replacement removed a later put

**Found by** an independent tester (a model) of the clients.

**Symptom.** The change of an import with `--replace` and `--allow-shrink` failed or was cancelled, and a put filled keys that its manifest did not cover. The rerun with a corrected manifest removed that chunk.

**Cause.** `refuseChangedReplacement` dated only chunks that had never been submitted.

**Fix.** It also dates a chunk of an aborted change, by its first version. A request that has made a change before is exempt, so its retry stays possible.

**Cost.** A deliberate replacement that publishes such a chunk and empties keys of a later one needs `--force` or `--expect`.

**Open.** A corrected manifest that keeps none of the failed chunks is a new command: `TestCorrectedReplacementWithOnlyACurrentSharedChunkKeepsALaterChunk` is expected to fail. Dating it by a current chunk or by its range was not tried, because that would also refuse every new replacement.

**Test.** `TestCorrectedManifestOfAFailedReplacementKeepsALaterChunk`, `TestChunkOfAFailedChangePermitsOtherReplacements`, `TestReplacementThatRepeatedAPendingChunkCanBeRetried`.
