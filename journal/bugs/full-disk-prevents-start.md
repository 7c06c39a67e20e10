# A full disk prevented a start with another limit

- **Found by:** an independent tester (a model) of the workers.
- **Symptom:** The worker waited for space and served nothing. `worker set` and `worker leave` failed too.
- **Cause:** The start had to write `worker.json`.
- **Fix:** The flags apply in memory, and a background task retries the write. A reserve file is deleted when a write finds no space.
- **Cost:** 64 KiB for each worker.
- **Test:** `TestWorkerSurvivesAFullFileSystem`.
