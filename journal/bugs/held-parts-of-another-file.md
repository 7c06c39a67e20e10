# Parts that workers held were served for another file

**Found by** the developer of the [check of chunks in parts](parts-and-old-workers-skip-validation.md), by reading.

**Symptom.** A manifest with the right URL and SHA-256 of one file, and the parts of another, became visible.

**Cause.** Only a worker's download compared a part with the object, and a worker that retains the part's bytes downloads nothing.

**Fix.** The scheduler that hashes the object also hashes each part. The origin's attestation does not spare that if workers retain one of the parts from another file.

**Cost.** A second SHA-256 of the object. A rewrite that shares a part with a retained file is hashed although its origin attests it.

**Parts that workers begin to retain after the check.** Forging those on purpose is abuse by a trusted party, which is outside the fault model, and it did not repeat on real processes with an attesting origin: with the other file deleted during an outage of the object or a pause of downloads, no part was reused, and the change failed or became visible as a whole copy from its own object.

**Tests.** `TestHeldPartsOfAnotherFileAreRefused`, `TestPartHasherFindsTheFirstWrongPart`, `TestRetainedPartIsHeldForOtherContents`.
