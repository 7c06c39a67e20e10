# The backup from before an upgrade quarantined upgraded workers

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Queries failed for 20 s, and datasets lost their formats.

**Cause.** Workers were judged by the backup's specs, and the restore raised the command version without its migrations.

**Fix.** A worker gets no verdict before it registers, and a restore runs each migration that it crosses.

**Cost.** None.

**Tests.** `TestSpecOfABackupQuarantinesNoWorker`, `TestRestoreMigratesAnOlderBackup`.
