# A rebuilt dataset kept rows that had been corrected

- **Found by:** an independent tester (a model) of the change rules.
- **Symptom:** after `dataset delete`, the base manifest and then that of the corrections were imported again. The corrections were skipped, with exit status 0.
- **Cause:** the imported base chunks were dated by their new version IDs.
- **Fix:** a request that is repeated after the deletion is dated by its first run. If another request has restored the base chunk, it may be a rebuild or a deliberate rollback, so the former correction is refused instead of skipped.
- **Cost:** one tombstone for each rebuilt chunk. A stray rerun of a former correction cannot be told from the next step of a rebuild.
- **Tests:** `TestRequestsInTheirFormerOrderRebuildADeletedDataset`, `TestFormerCorrectionIsRefusedAfterANewRequestForTheChunkThatItReplaced`.
