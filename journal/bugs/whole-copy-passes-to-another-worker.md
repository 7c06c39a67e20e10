# After a recovery, a gateway attributed a whole copy to another worker

**Found by** `TestHistoryOfPartsKeepsPromises`, in one of seven runs.

**Symptom.** Two engine queries waited for a join across a recovery, sent their first chunk, and broke off. A worker that never had a whole copy had answered 404. They could no longer restart on the correction that followed.

**Cause.** The gateway recorded complete copies by worker ID, and a recovery reassigns the IDs. The test below reproduces that. The logs of the failed run agree with it, but do not show the IDs.

**Fix.** The gateway records the holder's name, and tests the copy again if its ID has passed to another worker.

**Test.** `TestWholeCopyDoesNotPassToTheWorkerThatInheritsAnID`.
