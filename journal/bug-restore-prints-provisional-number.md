# A restore gives a low snapshot number before the nodes report

**Found by** a developer (a model), while fixing a related bug.

**Symptom.** After the loss of all disks, `restore` and `ListChunks` give a number of a lower epoch than an earlier restore had.

**Cause.** Only the nodes know that epoch.

**Fix.** None was built. `restore` would have to wait for nodes that may be down, and the repair of an object during a restore needs `ListChunks`. No gateway gets such a snapshot.

**Cost.** None.

**Tests.** `TestSnapshotNumberOfARestoreIsFinalBeforeTheNodesReport` is expected to fail.
