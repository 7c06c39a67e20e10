# A restore on empty disks discarded the backup's warning about revocations

**Found by** an independent tester (a model) of the fixes of restores.

**Symptom.** A backup was taken while `status` warned of [unknown revocations](restore-tied-vote-hides-revocation.md). After its restore on empty disks, the revoked worker was admitted without a warning.

**Cause.** The restore overwrote the backup's flag with that of the empty cluster.

**Fix.** The restored state has the flag if the backup has it, too. Only backups of command version 3 can.

**Cost.** Such a backup brings the warning back until `resume deletions`, even if the schedulers still have the repeated revocations.

**An older backup.** One from before the first restore has no flag, and the nodes have discarded the names. So assignments and snapshots carry the flag, workers store it, and the next vote counts it like a name that is never revoked. One operator that the others outvote cannot cause the warning.

**Tests.** `TestRestoreOnEmptyDisksKeepsTheBackupsRevocationWarning`, `TestRepeatedRestoreOnEmptyDisksKeepsTheRevocationWarning`, `TestRevocationWarningOutlastsARestoreInProgress`, `TestGatewayReportsTheRevocationWarningOfItsSnapshot`, `TestRevocationWarningIsStored`.
