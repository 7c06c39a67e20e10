# The reads of an outage of the schedulers made a chunk hot

**Found by** a developer (a model), through a rare failure of `TestRecoveryLosesNothingThatWasAcknowledged`.

**Symptom.** After a recovery, a chunk with under 1,000 reads a second got an extra replica, which needs 1,200.

**Cause.** The router passed its read counts to the core at timers and updates, and neither occurs without a stream. The first report after the outage closed a long window without them, so the next, short window had them all.

**Fix.** Every event passes the counts first.

**Cost.** None.

**Tests.** `TestFirstReportAfterAnOutageHasTheReadsOfItsWindow`.
