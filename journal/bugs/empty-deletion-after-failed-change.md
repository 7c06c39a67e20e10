# A deletion of an empty range did not outdate an aborted addition

**Found by** an independent tester (a model) of the clients.

**Symptom.** A put's change was cancelled, and a deletion of its range found no chunk. The put's rerun filled the range.

**Cause.** `precedesEmptyDeletion` ignored every chunk that had been submitted.

**Fix.** It includes the chunks of aborted changes, with the beginning of their first put or import. A chunk from before the dataset's deletion stays exempt, for a rebuild.

**Cost.** After such a deletion, the same bytes need `--force`. A job that deletes without `--force` and then adds can still be retried.

**Test.** `TestDeletionOfAnEmptyRangeOutdatesAnEarlierFailedChange`, `TestJobThatDeletesAnEmptyRangeCanRetryItsFailedAddition`, `TestFormerDeletionOfAnEmptyRangePermitsARetryInARebuild`.
