# An early change ended the empty cluster's wait for a restore

**Found by** an independent tester (a model) of the fixes of restores.

**Symptom.** After the loss of all scheduler disks, a put preceded the return of the former nodes. When new workers joined, it was published, the warning vanished, and a new gateway answered with 10 of 110 rows.

**Cause.** Only the submission of a change checked for refused nodes, and the first publication ends that check.

**Fix.** The leader proposes no first publication while nodes await a restore. The change stays pending.

**Cost.** In a cluster that is rebuilt with the same CA, a pending first chunk waits until five silence timeouts after the former nodes stop.

**Limit.** The leader knows only its own refusals. A publication before them looks like that of a new cluster.

**Test.** `TestPendingChangeIsNotPublishedWhileNodesAwaitARestore`.
