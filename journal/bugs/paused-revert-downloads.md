# A revert downloaded while downloads were paused

**Found by** an independent tester (a model) of the planner's fixes.

**Symptom.** A worker whose retained copy was damaged fetched the whole object.

**Cause.** Since 392f86c, the planner assigns links during the pause. A worker follows a failed link with a download.

**Fix.** An order that reaches a worker during the pause transfers nothing until the pause ends. Earlier orders continue.

**Cost.** Such a revert waits for `resume downloads`. So do the downloads of a worker that restarts during the pause. Workers of earlier releases still download.

**Tests.** `TestFailedLinkDownloadsNothingWhileDownloadsArePaused`.
