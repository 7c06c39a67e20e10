# A put of a failed record's bytes blocked later imports

**Found by** an independent tester (a model) of the order of reruns.

**Symptom.** An import's object was missing, and `chunk put` published the same file. Every later manifest with that record was refused. This was a regression of ec27ef4.

**Cause.** `hasCommandAfterSubmission` dated the put by its upload key, which had the failed import's own beginning.

**Fix.** A failed record is skipped for a later upload with its range, bytes and format, unless a change of that upload was aborted before the record's.

**Cost.** If the put is the rerun of one that an outage failed before the import, the record is skipped too. The chunk then keeps the upload's URL; its data is the same.

**Test.** `TestFailedChunkIsSkippedForALaterPutOfItsBytes`.
