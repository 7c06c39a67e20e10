# The empty cluster published while only workers awaited the restore

**Found by** an independent tester (a model) of the fixes of restores.

**Symptom.** With the gateways down, a put succeeded, the warning vanished, and a starting gateway answered with 10 of 110 rows.

**Cause.** Changes had a check of their own, which ignored workers so that one volunteer could not block a new cluster.

**Fix.** One check serves changes, `status`, backups, revocations and gateways. Until the first publication, refused workers count if they are over a third of all workers. A single one counts only in a cluster without workers, which can publish nothing anyway.

**Cost.** A cluster that is rebuilt with the same CA publishes its first chunk only once two thirds of the running workers have joined it. Fewer refused workers no longer cause the warning.

**Limit.** A scheduler knows only the refusals since its start, and within five silence timeouts.

**Tests.** `TestEmptyClusterAwaitsARestoreWhileOverAThirdOfTheWorkersAreRefused`, `TestEmptyClusterRefusesChangesWhileOnlyWorkersAwaitARestore`.
