# An upload whose registration was lost stayed in the origin for ever

- **Symptom:** The schedulers lost their disks within 5 s of a `chunk put`'s `CreateUpload`. The object was stored, and `origin gc` never deleted it.
- **Cause:** To [save a write](../put-latency.md), the upload did not wait for the archive to have its registration. `origin gc` deletes only registered objects, because others may belong to another cluster.
- **Fix:** No object is complete before its registration is archived. The registration starts a write at once, and the client calls `ConfirmUpload` beside the transfer. It holds back the last read of a single PUT, or `CompleteUpload`, until the answer. If the registration was lost, it aborts the transfer and registers again.
- **Remains:** S3 keeps the parts of an aborted multipart upload until a lifecycle rule removes them, as after any interrupted upload.
- **Tests:** `TestUploadBeforeALossOfAllSchedulerDisksIsCollected`, `TestPutStoresNoObjectWhoseRegistrationIsLost`.

`TestPutTime` shows no consistent cost, but only on a loaded machine: the file origin was slower in one series, and not in its repetition. These are the best and worst seconds until `chunk put` returns, from alternating runs at load averages of 43 to 75:

| | before | after |
| --- | --- | --- |
| file origin, 2.5 MB; four runs | 0.08, 0.10 | 0.07, 0.14 |
| file origin, 500 MB rewritten; four runs | 0.89, 1.11 | 0.93, 1.13 |
| the same, in an earlier series of three and two runs | 0.90, 1.07 | 1.20, 1.60 |
| S3 with 50 ms, 2.5 MB; that series | 0.48, 0.59 | 0.52, 0.57 |
| S3 with 50 ms, 500 MB rewritten; that series | 3.78, 4.32 | 3.46, 4.85 |

These were rejected without being built:

| option | why not |
| --- | --- |
| wait for the archive in `CreateUpload` | Every put would wait for two more requests to the store. |
| let the client report the lost URL | A recovery can outlast its retries. A publisher could also have another cluster's object deleted. |
| list the origin after a recovery | A name does not show its cluster, and a copy of a cluster has the same secrets. |
