# After a rewind and a reboot, `snapshot=N` gave other rows than before

**Found by** an independent tester (a model) of the retention's fixes. No release has it.

**Symptom.** In an outage of the archive, a repair advanced the snapshots to 31. The schedulers were rewound to 25, and published a deletion as 28 while the other nodes were paused. After a reboot of the schedulers, a gateway answered `snapshot=28` with 50 rows, where it had given 60. The feed since 28 listed no range.

**Cause.** The [second attempt to keep snapshots across a recovery](recovery-expires-snapshots.md) dropped an epoch's history only if the recovering process had detected the rewind. A reboot before any witness returned kept the reissued numbers.

**Fix.** That attempt is undone: each recovery ends the history, and both requests give 410.

**Cost.** Cursors, `snapshot=N` and the change feed expire at a recovery, as in v0.4.0.

**Test.** `TestRecoveryAfterAnUndetectedRewindAnswersNoReissuedSnapshot`.
