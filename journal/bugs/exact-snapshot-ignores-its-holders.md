# `snapshot=N` did not try the workers that N listed

**Found by** an independent tester (a model) of the core.

**Symptom.** After a drain had replaced a replica, and the present holders had stopped, `snapshot=N` gave `chunk_unavailable`, although the drained worker ran and had its copy.

**Cause.** A snapshot routes only the listed replicas of a visible version, and the history uses those.

**Fix.** A gateway remembers for a retention the replicas that its deltas unlist, and reads of earlier snapshots use them too. A gateway that lacks those deltas gets a list of the retired replicas after its snapshot. The list is outside the snapshot and its checksum, so the state machine is unchanged, and v0.4.0 ignores it.

**Cost.** Up to 40 MB on a gateway, for the latest 262,144 retirements. The list has the latest 65,536, and takes a scan of the unsettled versions for each commit at which a gateway starts.

**Tests.** `TestExactSnapshotReadsFromItsRetiredReplica`, `TestNewGatewayReadsAnExactSnapshotFromItsRetiredReplica`, `TestNewGatewayLearnsOfRetiredReplicas`.
