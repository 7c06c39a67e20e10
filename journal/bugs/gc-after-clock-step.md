# A step of the origin's clock failed a collection

**Found by** a developer (a model), while fixing a related bug.

**Symptom.** A mock of S3 refused a deletion with `RequestTimeTooSkewed`, which fails `origin gc`.

**Cause.** The refusal's `Date` corrected the signer's clock, but the deletion was not repeated. The ages of objects never depend on the origin's clock.

**Fix.** The deletion is repeated once.

**Cost.** None.

**Tests.** `TestDeletionFollowsAStepOfTheClockOfS3`. `TestOriginGCIgnoresTheClockOfTheFileOrigin` shows that the file origin needed no fix.
