# Three rules ignored the first beginning of a record in a changed manifest

**Found by** an independent tester (a model) of publishing.

**Symptom.** An import failed in an outage, and its rerun had one more record.

1. A later import that had also failed skipped its correction, and exited 0.
2. In a dataset without changes, the rerun undid a later deletion that had found no chunk.
3. After a deletion of one of its ranges, the rerun was refused, although it should skip that chunk.

**Cause.** The new version, and the rules for a retry between deletions, had the beginning of the new manifest. An empty page of `ListChanges` lacked `records_beginnings`, so the client sent no earlier beginning.

**Fix.** Those rules share `findChunkBeginning`. A page of a dataset always has `records_beginnings`.

**Tests.** `TestChunkOfAChangedManifestPrecedesALaterCommand`, `TestDatasetWithoutChangesRecordsBeginnings`, `TestChangedManifestSkipsAChunkThatWasDeletedOnce`.
