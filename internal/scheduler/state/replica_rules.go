package state

import pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"

// This file holds the transitions of a replica and their preconditions.

func (s *State) applyReplicaOperation(operation *pb.Operation, version *Version, worker *Worker, expiredNumber uint64) bool {
	replica := version.FindReplica(worker)
	if operation.GetKind() == OpAssign {
		return s.assignReplica(version, worker, replica, operation.GetReason())
	}
	if replica == nil {
		return false
	}
	namesIncarnation := operation.GetIncarnation() == worker.Incarnation
	// A report describes a record only if the worker had seen its current state.
	isCurrentReport := namesIncarnation && operation.GetApplied() >= replica.Since

	var next pb.ReplicaState
	switch kind, current := operation.GetKind(), replica.State; {
	case kind == OpRecordComplete && isCurrentReport && current == Assigned:
		next = Confirmed
	case kind == OpRecordComplete && isCurrentReport && current == Cancelling:
		next = Retired
	case kind == OpRecordAbsent && isCurrentReport && current != Assigned:
		next = Gone
	case kind == OpCancel && current == Assigned:
		next = Cancelling
	case kind == OpList && version.Phase == Visible && worker.IsConnected() && (current == Confirmed || current == Retired):
		next = Listed
	case kind == OpRetire && (current == Confirmed || (current == Listed && CanUnlist(version, worker))):
		next = Retired
	case kind == OpDrop && namesIncarnation && s.CanDrop(version, replica, expiredNumber):
		next = Dropping
	case kind == OpForget && worker.Liveness == Dead && current != Listed:
		// The worker deletes nothing for lack of an entry. If it returns, it
		// reports the copy, whose retention then starts again.
		next = Gone
	default:
		return false
	}
	s.setReplica(version, worker, next)
	return true
}

func (s *State) assignReplica(version *Version, worker *Worker, replica *Replica, reason pb.Reason) bool {
	isPlaceable := version.Phase == Visible || (version.Phase == Pending && version.Change.Started)
	if !isPlaceable || !worker.IsConnected() {
		return false
	}
	switch {
	case replica == nil && version.Size <= worker.Spec.GetCapacity()-worker.Usage.UsedBytes, replica != nil && replica.State == Retired:
		s.setReplica(version, worker, Assigned)
	case replica != nil && replica.State == Assigned && replica.Reason != reason:
		s.touchEntry(version, worker)
	default:
		return false
	}
	version.FindReplica(worker).Reason = reason
	return true
}

// CanUnlist reports whether the worker's listed replica is surplus: the floor
// stays listed, and a connected replica goes only if the floor stays connected.
func CanUnlist(version *Version, worker *Worker) bool {
	if worker.IsConnected() {
		return version.CountConnected(Listed) > version.Floor()
	}
	return version.count(func(replica *Replica) bool { return replica.State == Listed }) > version.Floor()
}

// CanDrop checks the three conditions of a delete order. Commits up to
// expiredNumber are older than the retention.
func (s *State) CanDrop(version *Version, replica *Replica, expiredNumber uint64) bool {
	return replica.State == Retired && replica.Worker.Reconciled && !s.settings.AreDeletionsPaused() && !s.restoring &&
		replica.Since <= expiredNumber &&
		replica.Since <= s.watermark &&
		(version.Phase != Visible || version.CountConnected(Listed) >= version.Floor())
}

// recordUnknownCopy retires a copy that the records lack.
func (s *State) recordUnknownCopy(operation *pb.Operation, worker *Worker) bool {
	id, size := operation.GetVersion(), operation.GetAmount()
	if operation.GetIncarnation() != worker.Incarnation || operation.GetApplied() < worker.LastRemoval ||
		id > s.lastVersion || size < 0 || size > maxChunkSize {
		return false
	}
	version := s.Version(id)
	if version == nil {
		version = &Version{ID: id, Size: size, Phase: Expired}
		s.versions.Set(id, version)
	} else if version.FindReplica(worker) != nil {
		return false
	}
	s.setReplica(version, worker, Retired)
	return true
}

// canPublish checks the visibility rule: the change is next in order, and each
// addition has its floor of confirmed replicas on connected workers of distinct operators.
func (s *State) canPublish(change *Change) bool {
	if s.restoring || change.FindPendingDependency() != nil {
		return false
	}
	isConfirmed := func(replica *Replica) bool { return replica.State == Confirmed && replica.Worker.IsConnected() }
	for _, version := range change.Adds {
		if version.CountOperators(isConfirmed) < version.Floor() {
			return false
		}
	}
	return true
}
