# Agreement waited for a paused worker

- **Found by:** an independent tester (a model) of the read path.
- **Symptom:** An invalid query had no response until `max_query_duration` while one holder was paused.
- **Cause:** The last voter had no timeout, even when no quorum was possible.
- **Fix:** Without a possible quorum, the last voter gets one more silence timeout, to select the error. If its vote could decide, it gets the attempt timeout once the leader has lost contact with it.
- **Cost:** A deciding engine on a suspect worker must answer within about 30 s.
- **Test:** `TestAgreementDoesNotWaitForAPausedWorker`.
