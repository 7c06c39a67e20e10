# Many deletions refused an append

**Found by** an independent tester (a model) of the issues on record.

**Symptom.** After 17,000 separate deletions in one dataset, appends to keys between them exited with status 3.

**Cause.** Above 16,384 deleted ranges, neighbors were merged, which stamps the keys between them.

**Fix.** From command version 5 on, the limit is 1,048,576 ranges.

**Cost.** Up to about 50 MB for such a dataset (calculated), and a longer sort when it reaches the limit.

**Limit.** No bounded state is exact. To refuse a late write to each deleted range and accept one to each gap, it must tell apart all sets of ranges, of which there are more than it has states. Refusing is the safe error, and deleting a whole range joins the ranges in it.

**Tests.** `TestManyDeletionsRefuseNoAppendToUnwrittenKeys`. `TestAppendBetweenMergedDeletionsIsAccepted` is expected to fail.
