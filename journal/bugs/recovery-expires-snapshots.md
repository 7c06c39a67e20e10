# A recovery expires `snapshot=N` and cursors within the retention

**Found by** an independent tester (a model) of the issues on record.

**Symptom.** After a reboot of two schedulers, snapshots of a few seconds ago give 410.

**Cause.** Nothing says which numbers of the former epoch the recovered catalog describes.

**Not fixed.** Two attempts gave wrong answers, and were undone.

1. The first accepted every number of the former epoch, [also those that the archive lacked](recovered-history-answers-lost-snapshots.md).
2. The second gave each record its command's number, and kept the snapshots below the archive's last record, since the archive has every publication up to it. Each routing delta listed those ranges. That is exact only if each number was issued once, and [a rewind issues numbers again](recovered-history-answers-reissued-snapshots.md).

**What a fix needs.** Evidence that no other branch has issued the number. The disks and the archive have none: they are the same whether or not a rewind has erased an outage of the archive. The nodes that know may return at any time after the recovery. So either each snapshot waits for a write to the archive, which stops repairs in each outage, or `snapshot=N` names its branch too, which changes the API.

**Kept from the second attempt.** A query of a version's URL was not reported to the leader if its snapshot had ended, so its copies could be deleted under it. It is now, and a gateway reports its oldest retained version instead of the start of its history (`TestQueryOfAVersionOutsideTheHistoryIsReported`).

**Tests.** `TestRecoveryKeepsTheSnapshotsOfTheRetention`, `TestRecoveryKeepsTheSnapshotsBeforeAnUnarchivedPublication` and `TestRecoveryKeepsASnapshotThatNoArchivedRecordFollows` are expected to fail. `TestSnapshotsOfEarlierEpochsAreExactOrRefused` compares every readable snapshot after repeated recoveries from cut and rolled-back archives, and from disks with uncommitted entries. It has no rewind.

**Fixed by [generations](../generations.md).** They are that evidence: a generation is archived before it is shown, so a rewind can issue a step again, but never with other contents. The catalog now stores the highest number of an expired version, and each full snapshot lists the generations that the last 64 seals have skipped. An accepted loss still ends the history, and so does a recovery for the numbers of an earlier release. If the archive lacks an expiry, the recovery retains that version again, and its snapshots are exact. The three tests pass, and a third of the seeds of the fourth have generations.
