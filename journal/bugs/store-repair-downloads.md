# The repair of store.json downloaded everything again

- **Found by:** independent testers (models) of the workers and of the operator's tools.
- **Symptom:** The fleet downloaded about as much as the worker held.
- **Cause:** The new directory reported its copies absent before it had adopted them, and adoption skipped symbolic links.
- **Fix:** A worker that starts empty with `--adopt` leaves its inventory incomplete until its first offer has ended, and adopts copies that are still listed. Links to regular files are followed. The manual now resets the file in place, which needs no hashing.
- **Cost:** Such a worker gets no downloads until it has hashed the directory.
- **Test:** `TestAdoptionOfAFormerDataDirectoryLosesNoReplica`.
