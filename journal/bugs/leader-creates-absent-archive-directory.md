# A leader created an absent archive directory

**Found by** an independent tester (a model) of the operator's tools, as a lead.

**Symptom.** A `file://` directory that was unmounted or moved away reappeared with one object in `heads/`.

**Cause.** The maintenance recorded the head's number without a check of the store.

**Fix.** It first checks that the store has that head.

**Limit.** A segment that is written before the next poll, or a starting scheduler's probe, still creates the directory. That breaks no promise, because neither makes it an archive: a write to it fails, so no call is acknowledged from it.

**Cost.** One LIST for each recorded number.

**Test.** `TestUnmountedDirectoryNeverBecomesTheArchive`.
