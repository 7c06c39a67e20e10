# An idle gateway refused a large query

**Found by** an independent tester (a model) of gateways.

**Symptom.** Beside 400 slow readers of answers that had been estimated as small, a large query got `gateway_overloaded` after 15 s without load.

**Cause.** Such answers moved to the large class beyond its limit, which then rose by only 20 a second, and only once a query was queued.

**Fix.** An answer that finds no free slot there raises the limit by its own slot, and starts the adjustment.

**Cost.** None known.

**Tests.** `TestAnswersThatTurnOutLargeDelayNoLargeQuery`.
