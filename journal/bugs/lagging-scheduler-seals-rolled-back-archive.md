# A lagging scheduler sealed an archive that two disks knew to be rolled back

**Found by** an independent tester (a model) of the archive.

**Symptom.** After a rollback of the store and a reboot, the two current schedulers refused to recover. The third sealed the archive 7 s later, both followed it, and gateways served the replaced rows.

**Cause.** A refusal counted as a failed attempt, which passes the nomination to a disk that knows less. A supporter compared nothing.

**Fix.** Each member compares its own disk with the archive, and announces the verdict. The nominee waits for that of every reachable member, and one objection stops it. Withholding only the support would have let two empty disks outvote a current one. A member of v0.4.0 announces no verdict, and one that is down cannot: then the workers' proofs remain.

**Cost.** The other members replay their disks before a recovery. To accept the loss, the objecting disk must be emptied.

**Tests.** `TestOneObjectionPreventsEveryRecovery`, `TestEmptyDisksSealNoArchiveThatAnotherDiskKnowsToBeLonger`.

**A regression.** The nominee first waited for every member's verdict. An independent tester (a model) slowed one scheduler's requests to the store, and no leader came. A pending verdict now counts only if that disk is newer than those of the nominee and of the consenting member (`TestPendingVerdictDelaysARecoveryOnlyIfItsDiskKnowsMore`).
