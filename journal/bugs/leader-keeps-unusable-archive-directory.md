# A leader whose archive directory hung or was absent kept leading

**Found by** an independent tester (a model) of the archive.

**Symptom.** Every change failed, although both followers could use the `file://` archive.

**Cause.** The directory store ignored its context, so no request failed. The probe only wrote `probes/`, which succeeds below an empty mount point.

**Fix.** Each call of the directory store runs in a goroutine, and returns a second after its context ends. At most 128 can block for one directory. The probe also reads the head, and compares it with the archived sequence.

**Cost.** A hung mount delays changes by about 20 s.

**Tests.** `TestHungDirectoryFailsARequestAtItsDeadline`, `TestLeaderWithoutTheArchiveMountTransfersLeadership`, `TestUnmountedDirectoryNeverBecomesTheArchive`.
