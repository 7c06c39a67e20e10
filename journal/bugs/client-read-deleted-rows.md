# A client read rows after it had seen their deletion

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** A gap in snapshot 9 was followed by the rows of snapshot 8.

**Cause.** Only answers with status 200 raised the lower bound.

**Fix.** Every response raises it, and an error from below it is retried.

**Cost.** None.

**Tests.** `TestClientObservesTheSnapshotOfAnError`.
