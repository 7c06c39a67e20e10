# A query waited forever for a gateway that stopped in mid-answer

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** `ReadRows` and `query` were still blocked after 400 s.

**Cause.** Only the response header had a timeout.

**Fix.** One `Read` may block for ten attempt timeouts, 30 s by default. The consumer's own pauses do not count.

**Cost.** An answer with a longer pause fails, or starts again.

**Tests.** `TestReadRowsLeavesAGatewayThatStallsInMidAnswer`.
