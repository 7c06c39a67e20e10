# An archived object blocked every put of its bytes

**Found by** an independent tester (a model) of the assumptions about S3.

**Symptom.** The put failed with `InvalidObjectState`.

**Cause.** Only a wrong hash made the client take the next generation.

**Fix.** That error does too.

**Cost.** One more copy in the bucket.

**Tests.** `TestPutReplacesAnArchivedObject`.
