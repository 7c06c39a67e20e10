package frozen

import (
	"slices"

	pb "github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
)

// This file holds the transitions of a replica and their preconditions.

func (s *State) applyReplicaOperation(operation *pb.Operation, version *Version, worker *Worker, expiredNumber uint64) bool {
	replica := version.FindReplica(worker)
	if operation.GetKind() == OpAssign {
		return s.assignReplica(version, worker, replica, operation.GetReason(), operation.GetSourceWorker())
	}
	if replica == nil {
		return false
	}
	namesIncarnation := operation.GetIncarnation() == worker.Incarnation
	// A report describes a record only if the worker had seen its current state.
	isCurrentReport := namesIncarnation && operation.GetApplied() >= replica.Since

	var next pb.ReplicaState
	switch kind, current := operation.GetKind(), replica.State; {
	case kind == OpRecordComplete && isCurrentReport && current == Assigned && version.IsLive():
		next = Confirmed
	case kind == OpRecordComplete && isCurrentReport && (current == Assigned || current == Cancelling):
		next = Retired
	case kind == OpRecordAbsent && isCurrentReport && current != Assigned:
		next = Gone
	case kind == OpChargeLink && version.CanChargeLink(worker):
		s.chargeLink(version, worker)
		return true
	case kind == OpCancel && current == Assigned:
		next = Cancelling
	case kind == OpList && version.Phase == Visible && worker.IsEligible() && (current == Confirmed || current == Retired):
		next = Listed
	case kind == OpRetire && (current == Confirmed || (current == Listed && s.canUnlist(version, worker))):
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
	if operation.GetKind() == OpRecordComplete && worker.Spec.GetAdopts() {
		s.recordAdoption(version)
	}
	if operation.GetKind() == OpRecordComplete {
		s.recordUnvalidatedCopy(version, worker)
	}
	s.setReplica(version, worker, next)
	return true
}

func (s *State) assignReplica(version *Version, worker *Worker, replica *Replica, reason pb.Reason, source uint32) bool {
	isPlaceable := version.Phase == Visible || (version.Phase == Pending && version.Change.Started) || (version.Phase == Replaced && s.HasVersion3())
	if !isPlaceable || !worker.IsEligible() {
		return false
	}
	switch {
	case replica == nil && slices.Contains(s.ListLinkHolders(version), worker):
		s.touchEntry(version)
		s.addRecord(version, Replica{Worker: worker, State: Assigned, Since: s.transaction.number, isLink: true})
	case replica == nil && version.Size <= worker.Spec.GetCapacity()-worker.Usage.UsedBytes, replica != nil && replica.State == Retired:
		s.setReplica(version, worker, Assigned)
	case replica != nil && replica.State == Assigned && (replica.Reason != reason || replica.Source != source):
		s.touchEntry(version)
	default:
		return false
	}
	replica = version.FindReplica(worker)
	replica.Reason, replica.Source = reason, source
	return true
}

func (s *State) canUnlist(version *Version, worker *Worker) bool {
	return isSurplus(version, worker) && (!s.HasVersion2() || keepsOperators(version, worker))
}

// keepsOperators reports whether the eligible listed replicas, without the worker's,
// span as many operators as before, or enough: the floor. A drain may go down to two,
// because no further operator may have space.
func keepsOperators(version *Version, worker *Worker) bool {
	isServing := func(replica *Replica) bool { return replica.State == Listed && replica.Worker.IsEligible() }
	required := min(version.Floor(), version.CountOperators(isServing))
	if worker.Draining {
		required = min(required, 2)
	}
	return version.CountOperators(func(replica *Replica) bool { return replica.Worker != worker && isServing(replica) }) >= required
}

// isSurplus reports whether the floor stays listed without the worker's replica. An
// eligible replica goes only if the floor stays eligible.
func isSurplus(version *Version, worker *Worker) bool {
	if worker.IsEligible() {
		return version.CountEligible(Listed) > version.Floor()
	}
	return version.count(func(replica *Replica) bool { return replica.State == Listed }) > version.Floor()
}

// CanDrop checks the three conditions of a delete order. Commits up to
// expiredNumber are older than the retention.
func (s *State) CanDrop(version *Version, replica *Replica, expiredNumber uint64) bool {
	// A restore may need the space of the copies that it does not list. Their records follow its start.
	isReclaimable := s.restoring && s.HasVersion3()
	return s.IsSurplusCopy(version, replica) && !s.settings.AreDeletionsPaused() &&
		(isReclaimable || !s.IsFormerHistoryRetained(expiredNumber)) &&
		replica.Since <= expiredNumber &&
		replica.Since <= s.watermark
}

// IsSurplusCopy reports whether CanDrop will hold once deletions run and the retention has ended.
func (s *State) IsSurplusCopy(version *Version, replica *Replica) bool {
	// A worker can have more copies outside the catalog than are recorded at once, and so
	// completes its inventory only after deletions.
	isInventorySufficient := replica.Worker.Reconciled || s.HasVersion2() && version.Dataset == nil
	return replica.State == Retired && isInventorySufficient && (version.Phase != Visible || version.CountEligible(Listed) >= version.Floor())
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
	s.recordAdoption(version)
	record := Replica{Worker: worker, State: Retired, Since: s.transaction.number}
	if s.HasVersion3() && version.Dataset == nil {
		record.sizeDifference = size - version.Size
	}
	if s.HasVersion3() && s.restoring {
		record.FormerState = operation.GetFormerState()
	}
	s.touchEntry(version)
	s.addRecord(version, record)
	return true
}

// canPublish checks the visibility rule, apart from the order of changes: each
// addition has its floor of confirmed replicas on eligible workers of distinct operators.
func (s *State) canPublish(change *Change) bool {
	if s.restoring || change.isHeld {
		return false
	}
	isConfirmed := func(replica *Replica) bool { return replica.State == Confirmed && replica.Worker.IsEligible() }
	for _, version := range change.Adds {
		if version.CountOperators(isConfirmed) < version.Floor() || s.ExplainUnverified(version) != "" {
			return false
		}
	}
	return true
}
