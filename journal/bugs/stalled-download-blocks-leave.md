# A drain did not end during an origin outage

- **Found by:** an independent tester (a model) of the core.
- **Symptom:** With appends pending and the origin down, `worker leave` waited for replicas of which the worker had no byte.
- **Cause:** A draining worker kept its urgent downloads unless another worker was faster, and all were equally stalled.
- **Fix:** Such a download is cancelled once it has stalled for six heartbeat intervals.
- **Cost:** Its bytes are downloaded again by another worker.
- **Test:** `TestDrainCancelsAStalledUrgentDownload`.
