# The only current disk reveals no rollback if its epoch was used again

**Found by** an independent tester (a model) of the fixes to rollbacks.

**Symptom.** Two new schedulers, without `last-epoch`, recovered from a rolled-back archive whose lost history had had a recovery. The third then started with the current disk. The cluster kept serving the replaced rows, and for an equal epoch `status` advised emptying that disk.

**Cause.** A disk is compared with a seal, and its evidence is sent, only if the seal has a higher epoch.

**Partial fix.** `status` advises keeping the disk of any other history whose epoch is not lower. That scheduler neither joins nor discards its disk.

**Open.** The rollback is not reported. That needs the comparison for a seal of an equal or lower epoch, and a further seal above the disk's epoch. It was not tried.

**Tests.** `TestStatusAdvisesToKeepADiskOfAReusedEpoch`. `TestLateDiskOfAReusedEpochRevealsARollback` is an expected failure.
