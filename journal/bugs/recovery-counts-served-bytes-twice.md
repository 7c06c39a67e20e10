# A recovery could count a gateway's served bytes twice

**Found by** an independent tester (a model) of command version 5, from the code. A unit test confirmed it; it was not shown on real processes.

**Symptom.** A gateway repeats a batch whose acknowledgement was lost. If a closing had archived its bytes, and the schedulers then recovered from the archive alone, `usage` counted them again.

**Cause.** Only the placement had the last sequence of each gateway process. [Early closings](recovery-loses-usage.md) made the case more frequent.

**Fix.** From command version 5 on, each record of usage has the batches that were counted since the previous one, and a recovery loads them from the catalog.

**Cost.** About 15 bytes in a record for each gateway that has reported since the previous one (calculated).

**Test.** `TestRecoveryCountsNoArchivedBatchAgain`.
