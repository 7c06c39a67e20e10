# `recover --as-copy` with a wrong `--config` turned the source into a copy

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** v0.3.0 had created the cluster, which was upgraded since. Its nodes were down, and its leader had changed. The command succeeded, and the cluster took a new ID and refused all its nodes.

**Cause.** A leader tells a source from [a copy of v0.3.0's data directories](copy-of-v030-keeps-cluster-id.md) by the reports of nodes, and knew only those of its own term.

**Fix.** In such a cluster, the first periodic barrier after a report adds one record to the catalog, and no later leader becomes a copy. The record survives restarts, recoveries and backups. It needs command version 5 and an archive, so data directories that have it name an archive. Their copies start without a leader, and the command does not consult the record for those.

**Rejected.** The leader's timers are lost with a checkpoint or a recovery. The roster and the worker records exist in a real copy too. A worker of a later release proves nothing, since it may have joined the schedulers of v0.3.0.

**Cost.** A copy whose nodes were started before the command must be copied again. Restarting its schedulers was enough before.

**What remains.** A source to which no node has reported at command version 5 has no record. If its nodes stopped before the upgrade from v0.3.0, its disks and reports are those of a real copy.

**Tests.** `TestUpgradedSourceWithoutRunningNodesRefusesToBecomeACopy`. `TestSourceWhoseNodesStoppedBeforeTheUpgradeRefusesToBecomeACopy` is expected to fail.

**Superseded.** [The copy ID](../cluster-identity.md) has replaced this fix.
