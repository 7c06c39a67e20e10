# Slow clocks kept expired role credentials

**Found by** an independent tester (a model) of the documented behavior of stores.

**Symptom.** Every request failed with `ExpiredToken`, for most of the clocks' offset.

**Cause.** minio-go's cache expires by the local clock.

**Fix.** From a minute before their expiry by the service's clock, the signer discards the cached keys, at most once a second.

**Cost.** None.

**Tests.** `TestCredentialsThatExpiredByTheServiceClockAreRefreshed`.
