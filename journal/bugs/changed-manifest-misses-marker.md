# The rerun of an import with a changed manifest undid a correction

**Found by** an independent tester (a model) of the clients.

**Symptom.** An import failed in an outage, and a range was corrected. The rerun's manifest had gained, lost or changed another record, and replaced the correction. So did a changed manifest after a run that had skipped or refused the stalled record.

**Cause.** The marker and the schedulers identified a beginning only by the hash of the whole manifest.

**Fix.** A marker has a hash of each record's range and SHA-256. A submission sends the schedulers the beginning of each record that it shares with an earlier marker (`imported_chunks`). They also store the beginning of a chunk that they skip, or refuse because of it.

Dating the whole manifest by the earlier marker was rejected: a changed record would be skipped, or replaced by an older put, although it is the newest.

**Cost.** 8 bytes of marker for each record. After a failure, one commit for each 2,000 shared records, and two tombstones for each.

**Later.** For a record that alters only a URL or format, see `move-in-changed-manifest.md`.

**Tests.** `TestRerunOfAnImportWithAChangedManifestKeepsALaterCorrection`, `TestRerunOfARepartitionWithAChangedRecordKeepsALaterCorrection`, `TestChunkOfAnEarlierManifestPrecedesAnEmptyDeletion`, `TestChangedManifestIsCheckedUnderAnEarlierLeader`.
