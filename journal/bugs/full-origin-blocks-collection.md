# `origin gc` could not free a full file origin

**Found by** an independent tester (a model) of durability.

**Symptom.** Each run failed with status 507, and freed nothing.

**Cause.** A collection deletes only after the archive has its record, and the archive was on the same disk.

**Fix.** The origin keeps a file `archive-reserve`, which it shrinks when a write of the archive finds the disk full. An upload first refills it, or is refused with the remedy.

**Cost.** 4 MiB of each file origin's disk.

**Tests.** `TestFullFileOriginStillWritesTheArchive`.
