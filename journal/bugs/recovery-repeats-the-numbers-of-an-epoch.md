# A recovery from a rolled-back archive repeated the numbers of a lost epoch

**Found by** an independent tester (a model) of the fixes to rollbacks.

**Symptom.** The lost history had had one recovery. New schedulers, without `last-epoch`, began the same epoch while the nodes were down. `backup` replaced the only file with a correction, the returning nodes revealed nothing, and the correction's `min_snapshot` was answered with the replaced rows.

**Cause.** An epoch's first number follows the wall clock only after an accepted loss.

**Failed attempt.** From command version 5 on, it did so in every recovery, so that the other history's numbers counted as lost. Another tester found three regressions, and the change was undone. After a lossless reboot with a decided change, a replaced version named a skipped number, which `min_snapshot` and bases then refused as lost. And [two older faults](late-nodes-of-a-rollback.md) reached new machines too.

**Test.** `TestTwoRecoveriesFromOneArchiveIssueDifferentNumbers` is expected to fail.
