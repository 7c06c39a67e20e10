# Leader changes postponed a stalled restore

**Found by** an independent tester (a model) of restores.

**Symptom.** A restore on a full fleet with one broken worker did not end if the leader changed within every five times `repair_delay`.

**Cause.** Each leader restarted the stall timer.

**Fix.** From command version 3, barriers carry that timer and the number of missing replicas. The age of a commit would not do, because it is known for only one retention.

**Cost.** Two integers in each periodic barrier while a restore lacks replicas.

**Test.** `TestLeaderChangesDoNotPostponeAStalledRestore`.
