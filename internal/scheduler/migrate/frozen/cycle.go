package frozen

import (
	"math"

	pb "github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
)

// Short names of the operation kinds; see pb.OperationKind.
const (
	OpRegisterWorker   = pb.OperationKind_OPERATION_KIND_REGISTER_WORKER
	OpSetLiveness      = pb.OperationKind_OPERATION_KIND_SET_LIVENESS
	OpRecordProbe      = pb.OperationKind_OPERATION_KIND_RECORD_PROBE
	OpReconcileWorker  = pb.OperationKind_OPERATION_KIND_RECONCILE_WORKER
	OpDrainWorker      = pb.OperationKind_OPERATION_KIND_DRAIN_WORKER
	OpUndrainWorker    = pb.OperationKind_OPERATION_KIND_UNDRAIN_WORKER
	OpRemoveWorker     = pb.OperationKind_OPERATION_KIND_REMOVE_WORKER
	OpRecordComplete   = pb.OperationKind_OPERATION_KIND_RECORD_COMPLETE
	OpRecordAbsent     = pb.OperationKind_OPERATION_KIND_RECORD_ABSENT
	OpRecordUnknown    = pb.OperationKind_OPERATION_KIND_RECORD_UNKNOWN
	OpAssign           = pb.OperationKind_OPERATION_KIND_ASSIGN
	OpChargeLink       = pb.OperationKind_OPERATION_KIND_CHARGE_LINK
	OpCancel           = pb.OperationKind_OPERATION_KIND_CANCEL
	OpList             = pb.OperationKind_OPERATION_KIND_LIST
	OpRetire           = pb.OperationKind_OPERATION_KIND_RETIRE
	OpDrop             = pb.OperationKind_OPERATION_KIND_DROP
	OpForget           = pb.OperationKind_OPERATION_KIND_FORGET
	OpExpireVersion    = pb.OperationKind_OPERATION_KIND_EXPIRE_VERSION
	OpSetExtraReplicas = pb.OperationKind_OPERATION_KIND_SET_EXTRA_REPLICAS
	OpStartChange      = pb.OperationKind_OPERATION_KIND_START_CHANGE
	OpSuspendChange    = pb.OperationKind_OPERATION_KIND_SUSPEND_CHANGE
	OpPublishChange    = pb.OperationKind_OPERATION_KIND_PUBLISH_CHANGE
	OpFailChange       = pb.OperationKind_OPERATION_KIND_FAIL_CHANGE
	OpEndRetentionHold = pb.OperationKind_OPERATION_KIND_END_RETENTION_HOLD
	OpRaiseEpoch       = pb.OperationKind_OPERATION_KIND_RAISE_EPOCH
	OpEndRestore       = pb.OperationKind_OPERATION_KIND_END_RESTORE
	OpSetRoot          = pb.OperationKind_OPERATION_KIND_SET_ROOT
	OpReplaceRoot      = pb.OperationKind_OPERATION_KIND_REPLACE_ROOT
	OpSetObjectState   = pb.OperationKind_OPERATION_KIND_SET_OBJECT_STATE
	OpSetQuarantine    = pb.OperationKind_OPERATION_KIND_SET_QUARANTINE
	OpRequireProofs    = pb.OperationKind_OPERATION_KIND_REQUIRE_PROOFS
)

func (s *State) applyCycle(cycle *pb.Cycle) error {
	s.contradictsLeader = cycle.GetBase() > s.number
	if cycle.GetTerm() != s.term || cycle.GetBase() != s.number {
		return Errorf(Conflict, "cycle of term %d on number %d is fenced: the term is %d and the number is %d",
			cycle.GetTerm(), cycle.GetBase(), s.term, s.number)
	}
	expiredNumber := min(cycle.GetExpiredNumber(), s.number)
	for _, operation := range cycle.GetOperations() {
		if s.applyOperation(operation, expiredNumber) {
			s.transaction.numbered = true
		} else {
			s.transaction.result.Skipped = append(s.transaction.result.Skipped, operation)
		}
	}
	return nil
}

// applyOperation returns false, having changed nothing, if a precondition fails.
func (s *State) applyOperation(operation *pb.Operation, expiredNumber uint64) bool {
	switch {
	case operation.GetChange() != 0:
		change := s.PendingChange(operation.GetChange())
		return change != nil && s.applyChangeOperation(operation, change)
	case operation.GetWorker() == 0 && operation.GetVersion() == 0:
		return s.applyClusterOperation(operation, expiredNumber)
	case operation.GetWorker() == 0:
		version := s.Version(operation.GetVersion())
		return version != nil && s.applyVersionOperation(operation, version, expiredNumber)
	}
	worker := s.Worker(operation.GetWorker())
	switch {
	case worker == nil:
		return false
	case operation.GetVersion() == 0:
		return s.applyWorkerOperation(operation, worker)
	case operation.GetKind() == OpRecordUnknown:
		return s.recordUnknownCopy(operation, worker)
	}
	version := s.Version(operation.GetVersion())
	return version != nil && s.applyReplicaOperation(operation, version, worker, expiredNumber)
}

func (s *State) applyClusterOperation(operation *pb.Operation, expiredNumber uint64) bool {
	switch kind := operation.GetKind(); {
	case kind == OpRegisterWorker:
		return s.registerWorker(operation.GetRegistration())
	case kind == OpEndRetentionHold && s.heldSince != 0 && s.heldSince <= expiredNumber:
		s.heldRetention, s.heldSince = 0, 0
	case kind == OpRaiseEpoch:
		return s.raiseEpoch(operation.GetApplied())
	case kind == OpEndRestore && s.restoring:
		s.endRestore(operation.GetAmount() > 0, operation.GetApplied())
	case kind == OpRequireProofs && !s.proofsRequired:
		s.proofsRequired = true
	default:
		return false
	}
	return true
}

// enterEpoch restarts the ID counters in epoch and returns its first number.
func (s *State) enterEpoch(epoch, counter uint64) uint64 {
	first := epoch<<epochShift + counter
	if s.HasVersion3() {
		s.recordEpochChange(first)
	}
	s.lastVersion, s.lastChange, s.historyStart = first, first, first
	return first
}

func (s *State) applyVersionOperation(operation *pb.Operation, version *Version, expiredNumber uint64) bool {
	switch kind, amount := operation.GetKind(), operation.GetAmount(); {
	case kind == OpExpireVersion && version.Phase == Replaced && version.ReplacedAt <= expiredNumber:
		s.expireVersion(version)
	case kind == OpSetExtraReplicas && version.IsLive() && amount >= 0 && amount <= math.MaxUint16:
		s.touchVersion(version)
		version.ExtraReplicas = uint16(amount)
	case kind == OpSetRoot:
		return s.setRoot(version, operation.GetRoot(), operation.GetFormat(), operation.GetObjectState() != ObjectVerified)
	case kind == OpReplaceRoot:
		return s.replaceRoot(version, operation.GetRoot())
	case kind == OpSetObjectState:
		return s.setObjectState(version, operation.GetObjectState())
	default:
		return false
	}
	return true
}

func (s *State) expireVersion(version *Version) {
	s.touchVersion(version)
	s.releaseReplicas(version)
	version.Phase = Expired
	s.addUploadReferences(version, -1)
	s.replaced.Delete(version.ID)
	s.historyStart = max(s.historyStart, version.ReplacedAt)
}

func (s *State) applyWorkerOperation(operation *pb.Operation, worker *Worker) bool {
	isCurrent := operation.GetIncarnation() == worker.Incarnation
	switch kind := operation.GetKind(); {
	case kind == OpSetLiveness:
		return s.setLiveness(worker, operation.GetLiveness())
	case kind == OpDrainWorker && !worker.Draining:
		s.setDraining(worker, true, true)
	case kind == OpUndrainWorker && worker.DrainIsVoluntary:
		s.setDraining(worker, false, false)
	case kind == OpRemoveWorker:
		return s.removeWorker(worker)
	case kind == OpSetQuarantine && operation.GetMessage() != worker.QuarantineReason:
		s.takeNumber()
		worker.QuarantineReason, worker.QuarantineCount, worker.QuarantineChangedAt = operation.GetMessage(), uint32(operation.GetAmount()), s.elapsed
	case kind == OpRecordProbe && isCurrent:
		s.takeNumber()
		worker.Reachable, worker.ProbeError = operation.GetMessage() == "", operation.GetMessage()
	case kind == OpReconcileWorker && isCurrent && worker.Liveness != Dead && operation.GetApplied() >= worker.LastRemoval:
		s.takeNumber()
		worker.Reconciled = true
	default:
		return false
	}
	return true
}

func (s *State) applyChangeOperation(operation *pb.Operation, change *Change) bool {
	switch kind := operation.GetKind(); {
	case kind == OpStartChange && !change.Started:
		change.Started = true
	case kind == OpSuspendChange && change.Started:
		change.Started = false
		for _, version := range change.Adds {
			s.releaseReplicas(version)
		}
	case kind == OpPublishChange && s.canPublish(change) && s.trySupersession(change):
		s.publishChange(change)
	case kind == OpFailChange:
		s.abortChange(change, pb.ChangeState_CHANGE_STATE_FAILED, operation.GetMessage())
	default:
		return false
	}
	return true
}
