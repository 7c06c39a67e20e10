# A damaged worker.json was accepted

- **Found by:** an independent tester (a model) of the workers.
- **Symptom:** One flipped bit made a worker download at nine times its flag.
- **Cause:** `worker.json` and `store.json` had no checksum.
- **Fix:** Both end with a CRC-32C member, which earlier releases ignore. A file without it stays valid. `worker.json` gets it at the first start, and `store.json` at its next write.
- **Cost:** The files cannot be edited by hand without removing that member.
- **Test:** `TestDamagedStateFilesPreventTheStart`, `TestStateFilesWithoutAChecksumOpen`.
