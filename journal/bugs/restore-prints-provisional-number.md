# A restore gives a low snapshot number before the nodes report

**Found by** a developer (a model), while fixing a related bug.

**Symptom.** After the loss of all disks, `restore` and `ListChunks` give a number of a lower epoch than an earlier restore had.

**Cause.** Only the nodes know that epoch.

**Fix.** The empty cluster remembers the epochs of the nodes that it refuses, and the restore starts above those of the backup's cluster.

**What remains.** Until such a node reaches the leader, the inputs are the same after any number of earlier restores, so no number can exceed them all. `restore` would have to wait for nodes that may be down, and the repair of an object during a restore needs `ListChunks`. No gateway gets such a snapshot.

**Cost.** A false number uses up at most 100 more epochs.

**Tests.** `TestRestoreStartsAboveTheEpochOfRefusedNodes`. `TestSnapshotNumberOfARestoreIsFinalBeforeTheNodesReport` is expected to fail.
