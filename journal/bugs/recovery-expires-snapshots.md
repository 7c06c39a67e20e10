# A recovery expired `snapshot=N` and cursors within the retention

**Found by** an independent tester (a model) of the issues on record.

**Symptom.** After a reboot of two schedulers, snapshots of a few seconds ago gave 410.

**Cause.** Nothing said which numbers of the former epoch the recovered catalog describes. A first fix accepted all of them, and [gave wrong answers](recovered-history-answers-lost-snapshots.md).

**Fix.** From command version 5 on, each record has its command's number, and the catalog keeps the highest `ReplacedAt` of an expired version. A recovery stores the number before that of the archive's last record. Each routing delta lists the ranges between those two bounds, and gateways accept no other number of an earlier epoch.

**Why an answer is that of snapshot N.** Records are in the order of their numbers, and the archive is a prefix of the committed ones. It has a record above N, so it has every publication up to N, even if it was rolled back or ends within a commit. Whatever else the recovered catalog publishes, from a disk's uncommitted entries or in the new epoch, has a number above N. No version of N has expired. So `VisibleFrom <= N < ReplacedAt` selects the same versions as before.

That needs numbers that were issued once. So a recovery that a leader starts for lost commits keeps none of its epoch, and an accepted loss keeps none at all. A replaced version that no inventory has may have [expired without a record in the archive](recovery-revives-expired-snapshot.md), so its snapshots end too.

A query of a version's URL was not reported to the leader if its snapshot had ended, so its copies could be deleted under it. It is now, and a gateway reports its oldest retained version instead of the start of its history.

An independent tester (a model) noticed that the record which follows a snapshot can be one that waits 5 s for the next write, such as an object's state. The leader now writes that one at the next heartbeat (`TestUnawaitedRecordAfterASnapshotIsArchivedWithinAHeartbeat`).

**Cost.** Up to 9 bytes in each record, about 20 bytes in each delta for each retained epoch, and one further write to the archive in a heartbeat interval that ends with a publication.

**What remains.** The snapshots of the last heartbeat interval, or of an outage of the archive, expire. An archive that ends at N is the same whether N+1 changed nothing, or published a change that is lost or will get another number. Only a write before every snapshot would tell those apart, and repairs would then stop in each outage.

**Tests.** `TestRecoveryKeepsTheSnapshotsOfTheRetention`, `TestRecoveryKeepsTheSnapshotsBeforeAnUnarchivedPublication`, `TestRecoveryKeepsTheNewestSnapshotAfterAHeartbeat`, `TestExactSnapshotOutlastsTheLossOfEverySchedulerDisk`, `TestQueryOfAVersionOutsideTheHistoryIsReported`. `TestSnapshotsOfEarlierEpochsAreExactOrRefused` compares every issued snapshot after repeated recoveries from cut and rolled-back archives, and from disks with uncommitted entries. `TestRecoveryKeepsASnapshotThatNoArchivedRecordFollows` is expected to fail.
