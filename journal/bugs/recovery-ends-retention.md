# A recovery expired snapshots, and started every retention again

**Found by** an independent tester (a model) of the issues on record.

**Symptom.** After a reboot of two schedulers, `snapshot=N` and cursors of a few seconds ago had expired. With reboots more frequent than the retention, no replaced version was ever deleted.

**Cause.** The history's start and the commit times were in the placement, which a recovery discards.

**Fix.** From command version 5 on, the catalog has both.

- It tracks the first snapshot that its versions can rebuild, and a recovery continues from that. Gateways no longer require the same epoch; every release starts the history with an epoch whose predecessor it cannot rebuild.
- For a retention after a recovery, it gets the ages of the commits 16 times. The next recovery loads them, and a replaced version that is old enough expires and loses its copies, although other copies are still retained. No age counts from within a recovery, because gateways lack its publications until it ends.

**Cost.** Up to 16 records of about 15 kB after each recovery (calculated).

**Limits.**

- The history ends if the number of a publication is uncertain: the recovery repeats it, or only the recovering disk has it, where it may be uncommitted. A guess would give `snapshot=N` other rows than N had. It also ends at an accepted loss or a skipped epoch, and if the cluster may be a copy.
- The first of several recoveries still repeats one retention, and each further one a sixteenth.
- Surplus copies of visible versions, and copies that a worker reports only after their version has expired, wait for a whole retention without a recovery. Inventories cannot say since when they are unlisted.

**Tests.** `TestRecoveryKeepsTheSnapshotsOfTheRetention`, `TestRecoveryEndsTheHistoryAtAnUncertainPublication`, `TestRecoveryKeepsNoSnapshotWithAnExpiredVersion`, `TestExactSnapshotOutlastsTheLossOfEverySchedulerDisk`, `TestRepeatedRecoveriesPostponeNoExpiry`, `TestRepeatedRecoveriesDropAReplacedCopyAfterOneRetention`. `TestRecoveryKeepsTheSnapshotsBeforeAnUnarchivedPublication` and `TestRepeatedRecoveriesPostponeNoDeletionOfALateCopy` are expected to fail.
