# Late packets of an abandoned range exceeded the budget

**Found by** an independent tester (a model) of the known issues.

**Symptom.** A path held the packets of existing connections for 20 or 30 s. They then arrived beside a full budget from new connections.

**Cause.** An interrupted range was charged for about two cycles. A longer charge had been rejected, because a silent origin would then stop all repairs.

**Fix.** TCP tells the two apart: a silent server's kernel acknowledges a FIN at once, and a path that holds packets delays that too. The worker keeps a second descriptor of each range's socket. If the close is unanswered after one cycle, the missing bytes count in every cycle until an answer or data arrives, or for a minute. It then resets the connection. The tester's script now measures 0.94 budgets after both delays.

**Cost.** A source that drops off the network during a download can hold the worker's whole budget for a minute. The planner replaces such late downloads on other workers. After a link returns, the charge lasts until the kernel's next retransmission.

**Tests.** `TestAbandonedRangeStaysChargedUntilItsSourceAnswersTheClose`, `TestSilentOriginOnAWorkingPathHoldsNoBudget`, `TestLatePacketsOfAnAbandonedRangeFitTheBudget`.

**Open.** A stream through a relay has no socket of its own, and a restarted worker has lost its sockets (`TestLatePacketsOfAnUnwatchedConnectionFitTheBudget`). A delay of over a minute has no fix: until its packets arrive it equals a dead source, which would hold the budget forever.
