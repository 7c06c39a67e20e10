# A recovery expired snapshots, and started every retention again

**Found by** an independent tester (a model) of the issues on record.

**Symptom.** After a reboot of two schedulers, `snapshot=N` and cursors of a few seconds ago had expired. With reboots more frequent than the retention, no replaced version was ever deleted.

**Cause.** The history's start and the commit times were in the placement, which a recovery discards.

**Fix.** From command version 5 on, the catalog gets the ages of the commits 16 times in the retention after a recovery. The next recovery loads them, and a replaced version that is old enough expires and loses its copies, although other copies are still retained. No age counts from within a recovery, because gateways lack its publications until it ends.

A copy whose version the catalog has issued and removed needs no further retention, unless a gateway reports a query of it. Only an ID beyond the recovered end of its epoch can belong to a lost history.

[Snapshots and cursors](recovery-expires-snapshots.md) have a note of their own.

**Cost.** Up to 16 records of about 15 kB after each recovery (calculated).

**Limits.**

- The first of several recoveries still repeats one retention, and each further one a sixteenth.
- Surplus copies of visible versions wait for a whole retention without a recovery. The archive does not know which were listed, so each recovery lists them all again, and gateways may then read them.

**Tests.** `TestRepeatedRecoveriesPostponeNoExpiry`, `TestRepeatedRecoveriesDropAReplacedCopyAfterOneRetention`. `TestRepeatedRecoveriesPostponeNoDeletionOfALateCopy`, `TestRecoveryRetainsALateCopyThatIsReadOrOfALostHistory`. `TestRepeatedRecoveriesPostponeNoDeletionOfASurplusCopy` is expected to fail.
