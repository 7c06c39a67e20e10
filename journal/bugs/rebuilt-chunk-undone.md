# A rerun undid a later put in a re-created dataset

- **Found by:** an independent tester (a model) of the change rules.
- **Symptom:** a job first ran in the new dataset without effect, and a file of the former dataset was then put. The job's rerun replaced or deleted that file.
- **Cause:** a rebuilt chunk had the age of its request's first run against every job, even one that began after the dataset's deletion.
- **Fix:** a tombstone records the change ID of its first run. The former age applies only if that precedes the deletion.
- **Cost:** a few bytes for each tombstone in a checkpoint.
- **Tests:** `TestRerunOfANewJobKeepsARebuiltChunk`.
