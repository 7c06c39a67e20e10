# A read-only bucket that was listed first failed all uploads

**Found by** an independent tester (a model) of the assumptions about S3.

**Symptom.** Every put failed with `AccessDenied`.

**Cause.** Every bucket was assumed to be writable.

**Fix.** A bucket that denies the [write probe](denied-scheduler.md) twice is skipped. The ID of a multipart upload names its origin.

**Cost.** Two refused requests for each upload and read-only bucket.

**Tests.** `TestUploadSkipsABucketThatDeniesWrites`.
