# A recovery expired snapshots, and started every retention again

**Found by** an independent tester (a model) of the issues on record.

**Symptom.** After a reboot of two schedulers, `snapshot=N` and cursors of a few seconds ago had expired. With reboots more frequent than the retention, no replaced version was ever deleted.

**Cause.** The history's start and the commit times were in the placement, which a recovery discards.

**Fix.** From command version 5 on, the catalog gets the ages of the commits 16 times in the retention after a recovery. The next recovery loads them, and a replaced version that is old enough expires and loses its copies, although other copies are still retained. No age counts from within a recovery, because gateways lack its publications until it ends.

[Snapshots and cursors](recovery-expires-snapshots.md) have a note of their own.

**Cost.** Up to 16 records of about 15 kB after each recovery (calculated).

**Tried and undone.** Dropping a copy at once if the catalog has removed its version and no gateway reports a query of it [deleted copies under running queries](recovery-deletes-copies-in-use.md).

**Limits.**

- The first of several recoveries still repeats one retention, and each further one a sixteenth.
- Surplus copies of visible versions wait for a whole retention without a recovery. The archive does not know which were listed, so each recovery lists them all again, and gateways may then read them.
- So do the copies of versions that had expired before the recovery, such as those that a worker reports late.

**Tests.** `TestRepeatedRecoveriesPostponeNoExpiry`, `TestRepeatedRecoveriesDropAReplacedCopyAfterOneRetention`, `TestRecoveryRetainsALateCopyThatIsReadOrOfALostHistory`. `TestRepeatedRecoveriesPostponeNoDeletionOfALateCopy` and `TestRepeatedRecoveriesPostponeNoDeletionOfASurplusCopy` are expected to fail.

**Retired parts**, found by an independent tester (a model) of the core, stay in the same way. Each recovery lists the whole copies anew, and parts stay until a whole copy has been listed for a retention. A recovery cannot tell when a copy was first listed, so an earlier deletion could take a gateway's only route. `TestRepeatedRecoveriesPostponeNoDeletionOfRetiredParts` is expected to fail, and `TestRetiredPartsAreDeletedAfterOneRecovery` is its control.
