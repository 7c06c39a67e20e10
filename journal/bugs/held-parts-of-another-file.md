# Parts that workers held were served for another file

**Found by** the developer of the [check of chunks in parts](parts-and-old-workers-skip-validation.md), by reading.

**Symptom.** A manifest with the right URL and SHA-256 of one file, and the parts of another, became visible.

**Cause.** Only a worker's download compared a part with the object, and a worker that retains the part's bytes downloads nothing.

**Fix.** The scheduler that hashes the object also hashes each part. The origin's attestation does not spare that if workers retain one of the parts from another file.

**Cost.** A second SHA-256 of the object. A rewrite that shares a part with a retained file is hashed although its origin attests it.

**Remains.** With an attesting origin, a publisher who forges parts on purpose could name some that workers begin to retain only after the check. That was not tried.

**Tests.** `TestHeldPartsOfAnotherFileAreRefused`, `TestPartHasherFindsTheFirstWrongPart`, `TestRetainedPartIsHeldForOtherContents`.
