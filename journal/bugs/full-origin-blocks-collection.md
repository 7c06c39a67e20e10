# `origin gc` could not free a full file origin

**Found by** an independent tester (a model) of durability.

**Symptom.** Each run failed with status 507, and freed nothing.

**Cause.** A collection deletes only after the archive has its record, and the archive was on the same disk.

**Fix.** The origin keeps a file `archive-reserve`, which it shrinks when a write of the archive finds the disk full. An upload first refills it, or is refused with the remedy.

Another tester exhausted that reserve with one import of 80,000 chunks from another origin, which needs no upload. The log is ordered, so the collection's record cannot precede the import's. Uploads now also leave 512 MiB free, or a quarter of a smaller disk. That holds the records of about three million chunks, and checkpoints bound the log.

**Open.** If another program fills the disk, only the reserve is left. Allocating all 512 MiB would burden every small installation, and deleting before the record is archived would let a delayed DELETE hit an upload that a recovery reuses. A larger reserve alone moves the limit: while the archive draws on it, further changes are acknowledged and use it up. A fix needs a second reserve that only `origin gc` releases, as large as the greatest backlog, which is 64 MiB and one change. That was not built. That program's files are the remedy.

**Cost.** Up to 516 MiB of each file origin's disk, and one `statfs` for each 4 MiB of an upload.

**Tests.** `TestFullFileOriginStillWritesTheArchive`, `TestUploadsLeaveTheArchiveSpaceForALargeImport`, `TestFullFileOriginArchivesALargeImportBeforeACollection` (expected to fail).
