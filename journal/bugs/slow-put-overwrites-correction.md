# A put with a slow or failed upload overwrote a later correction

- **Found by:** an independent tester (a model) of the clients.
- **Symptom:** a put failed or paused in its upload, a correction was served, and the put, or its rerun, replaced the correction.
- **Cause:** contents were dated by their first submission, which follows the upload.
- **Fix:** `CreateUpload` takes the range, and the commit that registers the upload records when it first began. The submission is outdated after any change of the range that began later. Beginnings are ordered, so of two concurrent puts the later one wins, whichever finishes first.
- **Cost:** one tombstone for each put, kept forever, and no further commit. A tombstone takes 40 bytes of memory instead of 32.
- **Tests:** `TestPutKeepsAChangeThatBeganAfterItsFirstUpload`, `TestPutReplacesAnEarlierPutButNoRevert`.

A put that stalls before that commit has [its own entry](stalled-put-overwrites-correction.md).
