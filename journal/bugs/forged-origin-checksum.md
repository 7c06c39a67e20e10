# A forged CRC-64 publishes parts under the SHA-256 of another file

**Found by** reading the fix of [unchecked parts](parts-and-old-workers-skip-validation.md). A test then confirmed it.

**Symptom.** On an S3 store that attests a CRC-64/NVME, a chunk in parts becomes visible with a SHA-256 that its bytes do not have.

**Cause.** The record's origin checksum is the object's CRC continued over the stated SHA-256, which a publisher can compute for any SHA-256. `confirmDescribedObject` takes a match as proof of the SHA-256, and no holder of a part can check it.

**Fix.** A CRC no longer satisfies `NeedsSHA256`. A scheduler reads each such object, as it does without an attestation.

**Tests.** `TestForgedOriginChecksumPublishesNoPartsOfAnotherFile`.
