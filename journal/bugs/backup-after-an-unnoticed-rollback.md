# `backup` replaced the only file with a lost correction

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Empty schedulers recovered from a rolled-back archive while the nodes were down. A periodic `backup` then replaced, without `--force`, the file that had the correction.

**Cause.** The check knew only accepted losses and skipped epochs.

**Fix.** `catalog.IsNumberLost` also compares the file's last number with the end that a recovery has recorded for its epoch. Ends are recorded from command version 5 on.

**Cost.** A backup with records that were not yet archived when all disks were lost needs `--force` too.

**Test.** `TestBackupLacksACommitThatFollowsTheEndOfItsEpoch`.
