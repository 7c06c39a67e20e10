package placement

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file holds the transitions of a replica and their preconditions.

func (s *State) applyReplicaOperation(operation *pb.Operation, version Version, worker Worker, expiredNumber uint64) bool {
	replica := version.FindReplica(worker)
	if operation.GetKind() == OpAssign {
		return s.assignReplica(version, worker, replica, operation.GetReason(), operation.GetSourceWorker())
	}
	if replica.IsZero() {
		return false
	}
	namesIncarnation := operation.GetIncarnation() == worker.incarnation
	// A report describes a record only if the worker had seen its current state.
	isCurrentReport := namesIncarnation && operation.GetApplied() >= replica.Since()

	var next pb.ReplicaState
	switch kind, current := operation.GetKind(), replica.State(); {
	case kind == OpRecordComplete && isCurrentReport && current == Assigned && version.IsLive():
		next = Confirmed
	case kind == OpRecordComplete && isCurrentReport && (current == Assigned || current == Cancelling):
		next = Retired
	case kind == OpRecordAbsent && isCurrentReport && current != Assigned:
		next = Gone
	case kind == OpCancel && current == Assigned:
		next = Cancelling
	case kind == OpList && version.Phase() == catalog.Visible && !version.HasParts() && worker.IsEligible() && (current == Confirmed || current == Retired):
		next = Listed
	case kind == OpRetire && (current == Confirmed || (current == Listed && CanUnlist(version, worker))):
		next = Retired
	case kind == OpDrop && namesIncarnation && s.CanDrop(version, replica, expiredNumber):
		next = Dropping
	case kind == OpForget && worker.liveness == Dead && current != Listed:
		// The worker deletes nothing for lack of an entry. If it returns, it
		// reports the copy, whose retention then starts again.
		next = Gone
	default:
		return false
	}
	if operation.GetKind() == OpRecordComplete && worker.spec.GetAdopts() {
		s.recordAdoption(version)
	}
	s.setReplica(version, worker, next)
	return true
}

func (s *State) assignReplica(version Version, worker Worker, replica Replica, reason pb.Reason, source uint32) bool {
	isPlaceable := version.Phase() == catalog.Visible || (version.Phase() == catalog.Pending && version.links.change.started) || version.Phase() == catalog.Replaced
	if !isPlaceable || !worker.IsEligible() || version.IsPart() && !worker.SupportsParts() {
		return false
	}
	switch {
	case replica.IsZero() && s.hasSpace(worker, version), !replica.IsZero() && replica.State() == Retired:
		s.setReplica(version, worker, Assigned)
	case !replica.IsZero() && replica.State() == Assigned && (replica.Reason() != reason || replica.Source() != source):
		s.touchEntry(version, worker)
	default:
		return false
	}
	replica = version.FindReplica(worker)
	record := replica.getRecord()
	record.reason, record.source = reason, source
	replica.setRecord(record)
	return true
}

// CanUnlist reports whether the worker's listed replica may be retired.
func CanUnlist(version Version, worker Worker) bool {
	return isSurplus(version, worker) && keepsOperators(version, worker)
}

// keepsOperators reports whether the eligible listed replicas, without the worker's,
// span as many operators as before, or enough: the floor. A drain may go down to two,
// because no further operator may have space.
func keepsOperators(version Version, worker Worker) bool {
	isServing := func(replica Replica) bool { return replica.State() == Listed && replica.Worker().IsEligible() }
	required := min(version.Floor(), version.CountOperators(isServing))
	if worker.draining {
		required = min(required, 2)
	}
	return version.CountOperators(func(replica Replica) bool { return replica.Worker() != worker && isServing(replica) }) >= required
}

// isSurplus reports whether the floor stays listed without the worker's replica. An
// eligible replica goes only if the floor stays eligible.
func isSurplus(version Version, worker Worker) bool {
	if worker.IsEligible() {
		return version.CountEligible(Listed) > version.Floor()
	}
	return version.count(func(replica Replica) bool { return replica.State() == Listed }) > version.Floor()
}

// CanDrop checks the three conditions of a delete order. Commits up to
// expiredNumber are older than the retention.
func (s *State) CanDrop(version Version, replica Replica, expiredNumber uint64) bool {
	// A worker can have more copies outside the catalog than are recorded at once, and so
	// completes its inventory only after deletions.
	isInventorySufficient := replica.Worker().reconciled || version.Dataset().IsZero()
	isSurplusCopy := replica.State() == Retired && (version.Phase() != catalog.Visible || version.hasListedFloor())
	hasRetentionEnded := !s.IsFormerHistoryRetained(expiredNumber) && replica.Since() <= expiredNumber || s.hasExpiredSinceRecovery(version, expiredNumber)
	return isSurplusCopy && isInventorySufficient && !s.isDeletionPaused(version, replica.Worker()) && hasRetentionEnded && replica.Since() <= s.watermark
}

// hasListedFloor counts one copy of each part as a replica.
func (v Version) hasListedFloor() bool {
	if v.HasParts() {
		return !slices.ContainsFunc(v.Parts(), func(part Version) bool { return !part.hasListedFloor() })
	}
	return v.CountEligible(Listed) >= v.Floor()
}

// recordUnknownCopy retires a copy that the records lack.
func (s *State) recordUnknownCopy(operation *pb.Operation, worker Worker) bool {
	id, size := operation.GetVersion(), operation.GetAmount()
	if operation.GetIncarnation() != worker.incarnation || operation.GetApplied() < worker.lastRemoval ||
		id > s.LastVersion() || size < 0 || size > catalog.MaxChunkSize {
		return false
	}
	version := s.Version(id)
	if version.IsZero() {
		version = s.addVersion(catalog.NewUnknownVersion(id, size))
	} else if !version.FindReplica(worker).IsZero() {
		return false
	}
	s.recordAdoption(version)
	record := replicaRecord{worker: worker, state: Retired, since: s.transaction.number}
	if version.Dataset().IsZero() {
		record.sizeDifference = size - version.Size()
	}
	s.touchEntry(version, worker)
	s.addRecord(version, record)
	return true
}

// hasFloors checks the visibility rule, at the decision and again at the publication: each
// addition, or each of its parts, has its floor of confirmed replicas on eligible workers of distinct operators.
func (s *State) hasFloors(change Change) bool {
	if s.restoring {
		return false
	}
	lacksFloor := func(version Version) bool { return !version.hasConfirmedFloor() }
	return !slices.ContainsFunc(change.adds, func(version Version) bool {
		if !version.HasParts() {
			return lacksFloor(version)
		}
		// The decision discards the parts of a version whose whole copies have their floor.
		return slices.ContainsFunc(version.Parts(), lacksFloor) && (change.IsDecided() || lacksFloor(version))
	})
}

func (v Version) hasConfirmedFloor() bool {
	return v.IsLive() && v.CountOperators(func(replica Replica) bool { return replica.State() == Confirmed && replica.Worker().IsEligible() }) >= v.Floor()
}
