# A worker with negligible limits counted toward floors

- **Found by:** an independent tester (a model) of the read path.
- **Symptom:** With `--query-capacity 0.001/s` or `--upload-limit 10B/s`, it served at most 1 of 800 reads, and was not replaced.
- **Cause:** Audits are exempt from the capacity, and a trickled answer neither requested nor failed one.
- **Fix:** A worker below 0.1/s or 1 kB/s refuses audits with a status of its own, and `status` names the limits. A gateway requests an audit of a worker that sends under 2 kB/s and has completed no recent read. A minimum for the flags would have kept such a worker from starting after its upgrade.
- **Cost:** A modified worker that serves only audits [needs another rule](worker-serves-only-audits.md).
- **Test:** `TestWorkerWhoseLimitsAdmitAlmostNoReadRefusesAudits`, `TestTricklingWorkerIsAudited`.
