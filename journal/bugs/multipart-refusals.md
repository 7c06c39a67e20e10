# Multipart puts failed with Object Lock, and after a 409

**Found by** an independent tester (a model) of the assumptions about S3.

**Symptom.** A put of 70 MiB failed against a mock of either behavior.

**Cause.** Parts had no checksum, and a conflict at the completion was final.

**Fix.** If a bucket demands checksums, the client repeats `CreateUpload` with each part's MD5, which the scheduler signs. A conflict returns `data_loss`, and the client uploads again; `aborted` already means a change of leader to a relay.

**Cost.** With Object Lock, up to eight parts are sent twice, and the file is read once more. Nothing ran on Amazon S3.

**Tests.** `TestPutSendsPartChecksumsToABucketWithObjectLock`, `TestPartChecksumsAreSigned`, `TestConflictAtCompletionRequestsANewUpload`, `TestPutRepeatsAnUploadWhoseCompletionWasAborted`.
