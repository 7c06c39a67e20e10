# An overwritten Parquet object let a correction drop a column

**Found by** an independent tester (a model) of the fixes to the checks.

**Symptom.** A visible chunk's object was overwritten by a file of equal size with a renamed column. A put of that file became visible without `--allow-schema-change`.

**Cause.** The leader took the compared schema from the origin's footer, without verifying it.

**Fix.** That footer counts only if it has the chunk's stored schema hash; otherwise a worker's copy decides. A chunk without a stored hash, such as the first of a plain manifest, is read from a worker first. The origin is then the fallback, and its whole object must have the SHA-256.

**Failed attempt.** The comparison of hashes alone missed the tester's case, whose chunk had none.

**Cost.** That whole read, if no worker answers within 3 s.

**Test.** `TestOverwrittenObjectOfEqualSizeDoesNotLetACorrectionDropAColumn`.
