# A lowered upload limit skipped running responses

- **Found by:** an independent tester (a model) of the workers.
- **Symptom:** 4 MB/s under a limit of 200 kB/s.
- **Cause:** `worker set` replaced the server, and responses kept the former one.
- **Fix:** One server lasts, and each write loads the current limiter.
- **Cost:** None.
- **Test:** `TestUploadLimitAppliesToRunningResponses`.
