# The rerun of a replacement with a changed manifest removed a later put

**Found by** an independent tester (a model) of publishing.

**Symptom.** An import with `--replace` and `--allow-shrink` failed in an outage, and a put filled keys of its range that its manifest did not cover. The rerun had one more record, and removed that chunk.

**Cause.** Only the records kept their first beginning. The replaced range had that of the new manifest.

**Fix.** A replacement that adds a chunk of a failed import is refused if it would empty keys of a later version. One that adds no such chunk is a new command.

**Test.** `TestReplacementWithAChangedManifestKeepsALaterChunkThatItDoesNotCover`.
