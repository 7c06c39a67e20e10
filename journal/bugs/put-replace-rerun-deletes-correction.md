# The rerun of `put --replace` deleted a later correction

- **Found by:** an independent tester (a model) of the change rules.
- **Symptom:** a put failed in its upload, a chunk inside its `--replace` but outside its `--range` was corrected, and the rerun removed the correction.
- **Cause:** the beginning of an upload guarded only the range of the addition.
- **Fix:** the beginning also records the replacement, as a submission does, so the check of repeated replacements applies.
- **Cost:** one more tombstone for such a put, which may have at most 10,000 ranges.
- **Tests:** `TestPutKeepsALaterChunkInItsReplacedRange`.
