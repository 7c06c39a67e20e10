# Schedulers refused their own archive after a fill

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After a restart just after a fill's seal, all schedulers called their archive "another cluster's", and gateways kept serving the lost history. A scheduler that had missed the fill and one recovery never rejoined.

**Cause.** A disk names the empty cluster until it is ready in the filled one. Only the fill's own seal recorded that cluster's ID, and the next seal dropped it.

**Fix.** Every later seal repeats the replaced ID.

**Test.** `TestSchedulerThatMissedAFillAndARecoveryRejoins`.
