# `origin gc` could not free a full file origin

**Found by** an independent tester (a model) of durability.

**Symptom.** Each run failed with status 507, and freed nothing.

**Cause.** A collection deletes only after the archive has its record, and the archive was on the same disk.

**Fix.** The origin keeps a file `archive-reserve`, which it shrinks when a write of the archive finds the disk full. An upload first refills it, or is refused with the remedy.

**Open.** Another tester exhausted the reserve with one import of 80,000 chunks from another origin, which needs no upload. The log is ordered, so the collection's record cannot precede the import's, and a larger reserve only moves the limit. A fix has to refuse submissions before their commit while the archive's disk is full, which the leader cannot see.

**Cost.** 4 MiB of each file origin's disk.

**Tests.** `TestFullFileOriginStillWritesTheArchive`, `TestFullFileOriginArchivesALargeImportBeforeACollection` (expected to fail).
