# One correction restarted a healthy engine query, which then timed out

**Found by** an independent tester (a model) of the gateways.

**Cause.** A read restarted as soon as it had no untried replica of a replaced version, although engines were computing. A voter of an agreement has one replica, so that was at its first timer. The restart kept the deadline.

**Fix.** A read does not restart while an alive worker computes. A voter never does: the agreement restarts, once no quorum is possible.

**Cost.** If the holders of a replaced version are down, a query with agreement restarts up to three heartbeat intervals later.

**Test.** `TestCorrectionDoesNotRestartComputingEngines`.
