# One large chunk delayed every append in a small fleet

**Found by** an independent tester (a model) of users' journeys.

**Symptom.** An append of one row waited 21 s behind a chunk's parts, and 58 s behind its whole copies.

**Cause.** Both changes have one priority, within which the older download and any part came first. The planner also held the append back while the queues were long.

**Fix.** An urgent copy that fits one cycle of the worker's budget runs ahead of parts and of longer copies, and those do not count toward its queue limit. Giving the large chunk a lower priority was rejected: in a small fleet, every correction would then lose its parts and yield to repairs.

**Cost.** Such a copy can delay a long emergency repair by a cycle, as a part already could. An append above that size still waits its turn.

**Tests.** `TestBriefChangeOvertakesALargeChunk`, `TestBriefAppendIsAssignedToWorkersThatAreBusyWithLargeChunks`.
