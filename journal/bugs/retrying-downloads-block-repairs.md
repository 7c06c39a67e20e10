# An origin outage during a backfill stopped repairs from peers

- **Found by:** an independent tester (a model) of the core.
- **Symptom:** With the origin down and an import pending, a worker's loss left 96 of 100 chunks below their floor until the origin returned. Corrections from a second, healthy origin stopped too.
- **Cause:** After six transfers of one priority, a worker got no more until it had completed one of a lower priority. The import's downloads retried forever.
- **Fix:** That count is also reset once the higher priority's queue is empty, if a lower download reports an error and none is advancing.
- **Cost:** A download whose source returns can wait for six more transfers.
- **Test:** `TestRetryingBulkDownloadsBlockNoRepairOrCorrection`.
