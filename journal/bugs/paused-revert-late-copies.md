# A revert missed copies that appeared during a pause of downloads

**Found by** an independent tester (a model) of the planner's fixes, by reading.

**Symptom.** In a unit test, the revert stayed pending after workers had reported its bytes.

**Cause.** `serveLinks` searched for holders once for each demand.

**Fix.** It searches again every heartbeat interval.

**Cost.** One index lookup for each waiting version and interval, during the pause only.

**Tests.** `TestPausedRevertLinksCopiesThatAreReportedLater`.
