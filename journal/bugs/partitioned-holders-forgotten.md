# Holders that lost only the schedulers were unrouted and shown as drained

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A listed URL gave 503 inside the grace window, while the gateway could reach all three holders.

**Cause.** The planner forgot a dead worker's retired records at once. They are the routes of a replaced version.

**Fix.** The collector forgets them when their retention ends, if the version is replaced or the worker is draining. Other retired records are no routes, and go at once as before.

**Cost.** The drain of a dead worker ends one retention later.

**Tests.** `TestDeadHoldersStayRoutedDuringTheRetention`, `TestDrainOfADeadWorkerEndsAfterTheRetention`.
