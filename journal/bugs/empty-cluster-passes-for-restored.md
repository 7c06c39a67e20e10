# An accidental empty cluster accepted changes after a reboot, and acknowledged revocations

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Schedulers with a wrong `--archive` refused changes until their machines rebooted. They then took an append, and a former gateway. Before that, `node revoke` exited 0, although the remedy discards it.

**Cause.** Any epoch above zero counted as a restored cluster, and any recovery as a publication. Only submissions and `backup` asked whether nodes wait for a restore.

**Fix.** A cluster counts as restored if it has a lost history, or has recovered with chunks. Revocations, settings, drains and cancellations still take effect in a waiting cluster, because a fill keeps its revocations, but their calls fail and say so.

**Cost.** None.

**Tests.** `TestEmptyClusterAwaitsARestoreAfterItsOwnRecovery`, `TestEmptySchedulersDoNotPassForTheLostCluster`.
