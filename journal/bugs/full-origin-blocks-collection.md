# `origin gc` could not free a full file origin

**Found by** an independent tester (a model) of durability.

**Symptom.** Each run failed with status 507, and freed nothing.

**Cause.** A collection deletes only after the archive has its record, and the archive was on the same disk.

**Fix.** The origin keeps a file `archive-reserve`, which it shrinks when a write of the archive finds the disk full. An upload first refills it, or is refused with the remedy.

Another tester exhausted that reserve with one import of 80,000 chunks from another origin, which needs no upload. The log is ordered, so the collection's record cannot precede the import's. Uploads now also leave 512 MiB free, or a quarter of a smaller disk. That holds the records of about three million chunks, and checkpoints bound the log.

**Open.** If another program fills the disk, only the reserve is left. Allocating all 512 MiB would burden every small installation, and deleting before the record is archived would let a delayed DELETE hit an upload that a recovery reuses. A larger reserve alone moves the limit: while the archive draws on it, further changes are acknowledged and use it up. A fix needs a second reserve that only `origin gc` releases, as large as the greatest backlog, which is 64 MiB and one change. That was not built. That program's files are the remedy.

**Why no choice of objects lets a collection delete before its record is archived.** The candidate rule deletes what is garbage in both the archived and the committed state. Let A be the archived state, and X any upload that A has not collected, however long it has been unreferenced.

1. The leader sends the DELETE of X while the archive ends at A. The request is delayed, or the leader pauses before it. The fault model bounds neither.
2. The other two schedulers lose their disks, space is freed, and they recover from A. No node or store has a trace of the collection, so this recovery equals one without any `origin gc`.
3. In that one, a revert or restore that names X must succeed, because X exists, and a put of the same bytes reuses its name. `TestRecoveredClusterPublishesAnUnreferencedUploadAgain` shows the revert and the put on real processes.
4. The DELETE arrives, and a visible chunk has lost its object.

So only uploads that A has already collected are safe. Those are left only by an interrupted run, and free nothing in general. Refusing all of A's garbage after each recovery would break every revert and backup, and schedulers of v0.4.0 would not do it.

This does not exclude a fix in the file origin, which sees both the archive and the objects. It could accept a DELETE only while the archive's next segment is absent, atomically with the creation of segments, so that a seal fences it. That needs a new request, the archived state's references at the leader, and a collection that passes a full backlog. It was not built: an error in it loses objects, while the bug only delays changes until the disk has space.

**Cost.** Up to 516 MiB of each file origin's disk, and one `statfs` for each 4 MiB of an upload.

**Tests.** `TestFullFileOriginStillWritesTheArchive`, `TestUploadsLeaveTheArchiveSpaceForALargeImport`, `TestFullFileOriginArchivesALargeImportBeforeACollection` (expected to fail).
