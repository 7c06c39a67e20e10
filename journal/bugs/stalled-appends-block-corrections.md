# Appends with unreachable objects blocked every correction

- **Found by:** an independent tester (a model) of the core.
- **Symptom:** Three appends from a second origin that was down kept corrections from the healthy one pending, on six idle workers.
- **Cause:** A worker whose only download retries is measured at 1% of its budget, so that download counted as 100 transfers and filled its queue.
- **Fix:** In the queue limit, a stalled download counts nothing for a version of another host, and its time at the worker's budget for one of the same host. Among small changes, one that has reported errors for six heartbeat intervals counts only toward the limit of 128 downloads.
- **Cost:** During an outage, a worker holds more downloads that retry.
- **Open:** Large and bulk changes of one host still wait for each other (`TestFailingObjectsBlockNoImportFromTheSameHost`). Exempting them too was rejected without a trial: an outage would put 128 downloads of an import on each worker, however slow it is.
- **Test:** `TestUnreachableObjectsBlockNoCorrection`, `TestFailingObjectsBlockNoCorrectionFromTheSameHost`.
