# An adopting worker never finished its start

- **Found by:** an independent tester (a model) of the fixes to workers and origin objects.
- **Symptom:** With an empty data directory, the worker stayed unready, and its lost copy stayed listed.
- **Cause:** If every file had been offered during the hashing, no search followed, and the worker withheld its absent copies until one did.
- **Fix:** The first search after the hashing covers every hash.
- **Cost:** One more lookup at the start.
- **Test:** `TestWorkerReconcilesAfterOfferingEveryFileDuringTheHashing`.
