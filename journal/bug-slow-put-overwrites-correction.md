# A put with a slow or failed upload overwrote a later correction

- **Found by:** an independent tester (a model) of the clients.
- **Symptom:** a put failed or paused in its upload, a correction was served, and the put, or its rerun, replaced the correction.
- **Cause:** contents were dated by their first submission, which follows the upload.
- **Fix:** `CreateUpload` takes the range, and the commit that registers the upload records when it first began. The submission is outdated after any change of the range that began later. Beginnings are ordered, so of two concurrent puts the later one wins, whichever finishes first.
- **Cost:** one tombstone for each put, kept forever, and no further commit. A tombstone takes 40 bytes of memory instead of 32.
- **Tests:** `TestPutKeepsAChangeThatBeganAfterItsFirstUpload`, `TestPutReplacesAnEarlierPutButNoRevert`.

A job that is slow before its first call cannot be recognized. Take two histories: a job reads its input, a correction is published, and the job puts its bytes; or the correction comes first, and the job deliberately replaces it by the same bytes. The cluster receives the same calls in the same order, and must refuse one and accept the other. Only the job can tell them apart, by `--expect`.

**Open.** That case, and a put that reaches no scheduler, remain. `TestRerunOfAPutThatReachedNoSchedulerKeepsALaterCorrection` is expected to fail.
