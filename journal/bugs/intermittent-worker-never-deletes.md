# A worker that never ran for a whole retention deleted nothing

**Found by** an independent tester (a model) of the core.

**Symptom.** A worker that slept after each 3/4 of a retention filled its disk with replaced versions, and its `worker leave` never ended.

**Cause.** A dead worker's retired copies lose their records. At its return each got a new one with a new retention, which the next outage discarded.

**Fix.** The leader drops a new record at once if its version has left the catalog, which happens only after a retention, or if it remembers that the former record's retention ended. A listing erases that memory, and the retention of a recovery still holds. `Apply` counts a retention from the record, so these drops get a cycle of their own, whose expired number is the current one. Keeping the records instead would only move the limit to the worker's removal from the node list.

**Cost.** One periodic cycle in a silence timeout can go to these drops. A change of the leader costs a draining worker one more retention. A retired copy of a visible version on a worker that is not draining still gets a new retention.

**Tests.** `TestReturningWorkerDropsACopyThatHasLeftTheCatalog`, `TestDrainKeepsARetentionThatEndedWhileItsWorkerWasDead`.

**Regression**, found by an independent tester (a model) of these fixes. A returning worker deleted the last routed copy of a version that had been replaced in its absence, because the copy's new record counted as its own substitute. No copy of a replaced version is now dropped early before that version's retention ends. Test: `TestReturningWorkerKeepsACopyWhileItsReplacedVersionIsRetained`.

**Second regression**, a lead of an independent tester (a model) of the core, shown on the planner's harness only. These drops ignored the gateways' running queries, so a scan that began at the end of the retention could lose its only copy. They now wait like any other drop. A version that has left the catalog has no `ReplacedAt`, so its copy waits for every query below the start of the history. At worst, the copy gets the ordinary retention of its new record. Tests: `TestReturningWorkerKeepsAnExpiredCopyUnderAQuery`, `TestReturningWorkerKeepsACopyOutsideTheCatalogUnderAQuery`.

**Regression** of the wait for running queries, found by an independent tester (a model) of it. A crashed gateway keeps its oldest snapshot for a retention, while the start of the history advances, so repeated crashes stopped these deletions again. The bound is now the start at the time of the copy's record (`TestQueryOfALaterVersionKeepsNoCopyOutsideTheCatalog`).
