# `snapshot=N` did not try the workers that N listed

**Found by** an independent tester (a model) of the core.

**Symptom.** After a drain had replaced a replica, and the present holders had stopped, `snapshot=N` gave `chunk_unavailable`, although the drained worker ran and had its copy.

**Cause.** A snapshot routes only the listed replicas of a visible version, and the history uses those.

**Fix.** Partial. A gateway remembers for a retention the replicas that its deltas unlist, and reads of earlier snapshots use them too. A gateway that has started since the retirement does not know them. That needs retired replicas in the snapshot, which changes what the state machine computes.

**Cost.** Up to 40 MB on a gateway, for the latest 262,144 retirements.

**Tests.** `TestExactSnapshotReadsFromItsRetiredReplica`; `TestNewGatewayReadsAnExactSnapshotFromItsRetiredReplica` is expected to fail.
