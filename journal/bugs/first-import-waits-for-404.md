# The first import of a missing object stayed pending

**Found by** a developer (a model), while fixing a related bug.

**Symptom.** A plain HTTP server answered 404, and the change never ended.

**Cause.** A proxy without a backend answers 404 too, and the host had no visible object to tell the two apart.

**Fix.** An unbroken series of such answers fails the change after 1,800 cycles.

**Cost.** An outage of that length with 404s fails a host's first imports, which must be repeated. A 403 still waits, since it may concern the credentials.

**Tests.** `TestInconclusiveRefusalsFailAChangeAfterHalfAnHour`, `TestOnlyAMissingObjectWithoutReferencesIsInconclusive`.
