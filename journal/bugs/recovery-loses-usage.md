# A recovery lost up to an hour of usage

**Found by** an independent tester (a model) of the issues on record.

**Symptom.** After the loss of all scheduler disks, `usage` showed less than before.

**Cause.** Only the end of an hour moved a worker's counters from the placement to the catalog.

**Fix.** Command version 5 has a command that closes the counters early, and keeps the fraction of a byte-hour. `usage` closes those of the accounts that it shows, and answers once the archive has them. The leader also closes all of them every 5 minutes, 1,000 workers at each barrier.

**Cost.** An archive write for each page of `usage`, also on the dashboard, and every 5 minutes: about 50 bytes for each worker (calculated). `usage` waits for the archive, and for up to 8 s if that has just begun to hang. On a full file origin, the records of 2,000 workers use the smallest reserve of 4 MiB in about 3.5 hours instead of 42 (calculated); the reserve grows with the archive.

**Limits.** Figures that no administrator has read can be 5 minutes old, like the bytes that a gateway has not yet reported. During an outage of the archive, `usage` answers without it, and nothing is closed early, so that the backlog does not grow. No figure can be made durable then. The loss of those 5 minutes breaks no promise, because no call has acknowledged the figures, and v0.4.0 documented the loss of an hour.

**Tests.** `TestRecoveryKeepsTheUsageOfTheOpenHour`, `TestShownUsageSurvivesTheLossOfEverySchedulerDisk`, `TestFrequentClosingsLoseNoUsage`, `TestUsageAddsNoRecordsDuringAnArchiveOutage`.
