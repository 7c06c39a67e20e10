# The leader checked some origin objects twice

**Found by** a developer, with a new bound on the schedulers' origin requests in the migration tests.

**Symptom.** A migration of 3,000 objects made 6,029 requests instead of 5,997, in one of three runs.

**Cause.** A version that changes during its check is queued again. If another scheduler's batch arrived between the end of the check and the delivery of its report, the queued check started.

**Fix.** The end of a check marks its version for review, which the report precedes.

**Cost.** None.

**Tests.** `TestFinishedCheckIsNotRepeatedBeforeItsReportArrives`, and `runMigration` in `e2e`.
