# A put failed if its bytes arrived damaged

**Found by** a developer (a model), while fixing a related bug.

**Symptom.** A mock answered a part, or the completion, with `BadDigest`, and the put failed.

**Cause.** Its status is 400, so it counted as final.

**Fix.** The client creates the upload again, up to three uploads in all.

**Cost.** A file that changes during its put is sent three times. Nothing ran on Amazon S3.

**Tests.** `TestPutRepeatsAnUploadThatArrivedDamaged`, `TestS3ErrorsThatARetryResolves`.
