# One scheduler without an S3 permission stopped changes

**Found by** an independent tester (a model) of the assumptions about S3.

**Symptom.** A denied follower's workers downloaded nothing, and were called faulty. A leader without `s3:PutObject` failed every put.

**Cause.** A presigned URL has its signer's permissions. Workers changed signers only for an invalid signature, and the leader's probe only read.

**Fix.** A worker tries every scheduler's signature after any refusal. The leader starts and aborts a multipart upload before it presigns one. If only it is denied, it transfers leadership, and the client retries.

**Cost.** Two more S3 requests for each upload, and for each refused range.

**Tests.** `TestSchedulersWithoutS3PermissionsBlockNothing`.
