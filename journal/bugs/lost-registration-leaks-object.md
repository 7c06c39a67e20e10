# An upload whose registration was lost stayed in the origin for ever

- **Symptom:** The schedulers lost their disks within 5 s of a `chunk put`'s `CreateUpload`. The object was stored, and `origin gc` never deleted it.
- **Cause:** To [save a write](../put-latency.md), the upload did not wait for the archive to have its registration. `origin gc` deletes only registered objects, because others may belong to another cluster.
- **Fix:** No object is complete before its registration is archived. The registration starts a write at once, and the client calls `ConfirmUpload` beside the transfer. It holds back the last read of a single PUT, or `CompleteUpload`, until the answer. If the registration was lost, it aborts the transfer and registers again.
- **Remains:** S3 keeps the parts of an aborted multipart upload until a lifecycle rule removes them, as after any interrupted upload.
- **Tests:** `TestUploadBeforeALossOfAllSchedulerDisksIsCollected`, `TestPutStoresNoObjectWhoseRegistrationIsLost`.

These were rejected without being built:

| option | why not |
| --- | --- |
| wait for the archive in `CreateUpload` | Every put would wait for two more requests to the store. |
| let the client report the lost URL | A recovery can outlast its retries. A publisher could also have another cluster's object deleted. |
| list the origin after a recovery | A name does not show its cluster, and a copy of a cluster has the same secrets. |
