# A recovery test waited for two holders of a chunk that its readers had made hot

**Found by** a developer (a model), as one failure of `TestRecoveryLosesNothingThatWasAcknowledged` under load.

**Cause.** The test's readers can exceed the default `worker_query_capacity`. If the test lasts long enough, the planner rightly adds a third replica. With one holder delayed, that happened in 1 of 12 runs, and `chunk explain` gave the reason `hot`.

**Fix.** `startWithRows` sets a capacity that no reader reaches. The assertions, faults and readers are unchanged.
