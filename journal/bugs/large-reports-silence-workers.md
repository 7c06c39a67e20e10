# One worker's large reports made healthy workers suspect

**Found by** an independent tester (a model) of the guards.

**Symptom.** While one worker sent reports with an error text of 4 MB, 4 to 7 of 9 healthy workers became suspect.

**Cause.** A follower cut its batches by entries, not bytes. The leader refused a batch above 64 MiB, with everyone's reports in it. The queue of batches had no byte limit, and a new stream renewed the worker's burst.

**Fix.** Every text of a report is truncated, a report has a size limit, and batches are cut by size. A node's rate limit counts bytes, and outlives its stream. The queue has a byte limit, and sheds large reports first.

**Cost.** A report above 16 KiB delays the node's next one, by one heartbeat interval at most.

**Tests.** `TestForwardedReportHasBoundedSize`, `TestLargeReportsDisplaceNoSmallOne`, `TestLargeReportDelaysTheNextStreamByOneHeartbeat`.
