# Refused reruns over deleted ranges stalled the schedulers again

**Found by** an independent tester (a model) of regressions.

**Symptom.** One publisher's batches of outdated chunks, each over 16,000 deleted ranges, failed every put to another dataset.

**Cause.** The estimate that ends a batch counted only visible chunks, so 1,024 such requests were resolved under one hold of the mutex.

**Fix.** It counts the overlapping deleted ranges too.

**Cost.** Such requests commit in smaller batches, one at a time for each publisher.

**Tests.** `TestDeletedRangesLimitABatchOfReruns`.
