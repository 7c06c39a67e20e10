# A scheduler refused its log after a rollback and a second upgrade

**Found by** two independent testers (models).

**Symptom.** It stopped with "the bucket has a wrong checksum", although nothing was damaged. One refused start of an earlier release sufficed, on all three disks.

**Cause.** 673dc45 writes the buckets, and leaves their checksums as they were.

**Fix.** A checksum is stored with its transaction's ID. The checksums count only if one of them is from the file's last transaction.

**Cost.** None.

**Test.** `TestDatabaseOpensAfterAnOlderReleaseHasWrittenToIt`.
