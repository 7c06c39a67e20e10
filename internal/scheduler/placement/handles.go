package placement

import (
	"iter"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/idtable"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Version, Change, Worker and Replica are handles, like those of package catalog. The first two also
// have the methods of the catalog's. A Replica is valid only until the next Apply.

// These names keep the embedded handles unexported.
type (
	catalogVersion = catalog.Version
	catalogChange  = catalog.Change
)

// IsZero reports whether the handle names no version.
func (v Version) IsZero() bool { return v.versionRow == nil }

// CatalogVersion is the catalog's handle of the same version.
func (v Version) CatalogVersion() catalog.Version { return v.catalogVersion }

// Change adds the version. It is zero unless the version is pending.
func (v Version) Change() Change { return v.links.change }

// ExtraReplicas is the target number above the floor, for query load.
func (v Version) ExtraReplicas() uint16 { return v.extraReplicas }

// IsZero reports whether the handle names no change.
func (c Change) IsZero() bool { return c.changeRow == nil }

// CatalogChange is the catalog's handle of the same change.
func (c Change) CatalogChange() catalog.Change { return c.catalogChange }

// IsStarted means that its footprint is reserved and its additions may be assigned.
func (c Change) IsStarted() bool { return c.started }

// Adds is in key order, and empty once the change has ended. The slice is never modified.
func (c Change) Adds() []Version { return c.adds }

// Removes is like Adds.
func (c Change) Removes() []Version { return c.removes }

// IsZero reports whether the handle names no replica.
func (r Replica) IsZero() bool { return r.replicaRow == nil }

// Worker is its holder.
func (r Replica) Worker() Worker { return r.version.links.context.workers[r.getSlot()] }

// Since is the commit that set State.
func (r Replica) Since() uint64 { return r.getRecord().since }

// State is never Gone.
func (r Replica) State() pb.ReplicaState { return pb.ReplicaState(r.replicaRow[0] & stateMask) }

// Reason is that of its last assignment.
func (r Replica) Reason() pb.Reason { return r.getRecord().reason }

// Source is the ID of the peer that an assigned replica is downloaded from, or zero for the origin.
func (r Replica) Source() uint32 { return r.getRecord().source }

// IsZero reports whether the handle names no worker.
func (w Worker) IsZero() bool { return w.workerRow == nil }

// ID is unique within an epoch.
func (w Worker) ID() uint32 { return w.id }

// Name is that of its certificate.
func (w Worker) Name() string { return w.name }

// Operator names who runs it.
func (w Worker) Operator() string { return w.operator.Value() }

// Session identifies the process that commit Incarnation registered.
func (w Worker) Session() uint64 { return w.session }

// Incarnation is the commit of its last registration.
func (w Worker) Incarnation() uint64 { return w.incarnation }

// Spec is what it declared then. The message is never modified.
func (w Worker) Spec() *pb.WorkerSpec { return w.spec }

// Liveness is the committed verdict.
func (w Worker) Liveness() pb.Liveness { return w.liveness }

// IsReconciled means that its records match its inventory.
func (w Worker) IsReconciled() bool { return w.reconciled }

// IsReachable means that a scheduler has reached this incarnation.
func (w Worker) IsReachable() bool { return w.reachable }

// IsDraining means that its replicas are being moved away.
func (w Worker) IsDraining() bool { return w.draining }

// IsDrainVoluntary means that only the worker has asked for its drain.
func (w Worker) IsDrainVoluntary() bool { return w.drainIsVoluntary }

// ProbeError is why the last probe failed, or empty.
func (w Worker) ProbeError() string { return w.probeError }

// QuarantineReason is empty unless it is quarantined.
func (w Worker) QuarantineReason() string { return w.quarantineReason }

// DrainStartedAt is the elapsed time at which the last drain began, or zero if that is unknown.
func (w Worker) DrainStartedAt() time.Duration { return w.drainStartedAt }

// QuarantineCount counts its quarantines so far.
func (w Worker) QuarantineCount() uint32 { return w.quarantineCount }

// QuarantineChangedAt is the elapsed time at which the last quarantine began or ended.
func (w Worker) QuarantineChangedAt() time.Duration { return w.quarantineChangedAt }

// SuspectDuration is the committed time for which it has been suspect.
func (w Worker) SuspectDuration() time.Duration { return w.suspectDuration }

// Usage sums its records.
func (w Worker) Usage() *Usage { return &w.usage }

// LastRemoval is the last commit that removed one of its records.
func (w Worker) LastRemoval() uint64 { return w.lastRemoval }

// VersionCount is the number of its records.
func (w Worker) VersionCount() int { return w.versions.Len() }

// VersionAt takes an index below VersionCount. The order can differ between schedulers.
func (w Worker) VersionAt(index int) Version { return w.table.Resolve(w.versions.At(index)) }

// Versions yields each version that has a record on the worker, in the order of VersionAt.
func (w Worker) Versions() iter.Seq[Version] {
	return func(yield func(Version) bool) {
		w.versions.Values()(func(reference idtable.Reference) bool { return yield(w.table.Resolve(reference)) })
	}
}

// ReplicaCount is the number of its records, in any state.
func (v Version) ReplicaCount() int { return len(v.replicas) }

// ReplicaAt takes an index below ReplicaCount.
func (v Version) ReplicaAt(index int) Replica { return Replica{&v.replicas[index], v} }

// Replicas yields at most one record for each worker, in the order of ReplicaAt.
func (v Version) Replicas() iter.Seq[Replica] {
	return func(yield func(Replica) bool) {
		for index := range v.replicas {
			if !yield(v.ReplicaAt(index)) {
				return
			}
		}
	}
}

// HasReplica reports whether any of its records matches.
func (v Version) HasReplica(matches func(Replica) bool) bool { return v.count(matches) > 0 }
