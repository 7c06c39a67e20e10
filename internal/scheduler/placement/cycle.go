package placement

import (
	"math"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Short names of the operation kinds; see pb.OperationKind.
const (
	OpRegisterWorker   = pb.OperationKind_OPERATION_KIND_REGISTER_WORKER
	OpSetLiveness      = pb.OperationKind_OPERATION_KIND_SET_LIVENESS
	OpRecordProbe      = pb.OperationKind_OPERATION_KIND_RECORD_PROBE
	OpReconcileWorker  = pb.OperationKind_OPERATION_KIND_RECONCILE_WORKER
	OpDrainWorker      = pb.OperationKind_OPERATION_KIND_DRAIN_WORKER
	OpSetCapacity      = pb.OperationKind_OPERATION_KIND_SET_CAPACITY
	OpUndrainWorker    = pb.OperationKind_OPERATION_KIND_UNDRAIN_WORKER
	OpRemoveWorker     = pb.OperationKind_OPERATION_KIND_REMOVE_WORKER
	OpRecordComplete   = pb.OperationKind_OPERATION_KIND_RECORD_COMPLETE
	OpRecordAbsent     = pb.OperationKind_OPERATION_KIND_RECORD_ABSENT
	OpRecordUnknown    = pb.OperationKind_OPERATION_KIND_RECORD_UNKNOWN
	OpListInventory    = pb.OperationKind_OPERATION_KIND_LIST_INVENTORY
	OpAssign           = pb.OperationKind_OPERATION_KIND_ASSIGN
	OpCancel           = pb.OperationKind_OPERATION_KIND_CANCEL
	OpList             = pb.OperationKind_OPERATION_KIND_LIST
	OpRetire           = pb.OperationKind_OPERATION_KIND_RETIRE
	OpDrop             = pb.OperationKind_OPERATION_KIND_DROP
	OpForget           = pb.OperationKind_OPERATION_KIND_FORGET
	OpExpireVersion    = pb.OperationKind_OPERATION_KIND_EXPIRE_VERSION
	OpSetExtraReplicas = pb.OperationKind_OPERATION_KIND_SET_EXTRA_REPLICAS
	OpStartChange      = pb.OperationKind_OPERATION_KIND_START_CHANGE
	OpSuspendChange    = pb.OperationKind_OPERATION_KIND_SUSPEND_CHANGE
	OpDecideChange     = pb.OperationKind_OPERATION_KIND_DECIDE_CHANGE
	OpPublishChange    = pb.OperationKind_OPERATION_KIND_PUBLISH_CHANGE
	OpWithdrawDecision = pb.OperationKind_OPERATION_KIND_WITHDRAW_DECISION
	OpSplitVersion     = pb.OperationKind_OPERATION_KIND_SPLIT_VERSION
	OpDiscardParts     = pb.OperationKind_OPERATION_KIND_DISCARD_PARTS
	OpJoinParts        = pb.OperationKind_OPERATION_KIND_JOIN_PARTS
	OpEnableParts      = pb.OperationKind_OPERATION_KIND_ENABLE_PARTS
	OpFailChange       = pb.OperationKind_OPERATION_KIND_FAIL_CHANGE
	OpEndRetentionHold = pb.OperationKind_OPERATION_KIND_END_RETENTION_HOLD
	OpEndRestore       = pb.OperationKind_OPERATION_KIND_END_RESTORE
	OpAcceptSchema     = pb.OperationKind_OPERATION_KIND_ACCEPT_SCHEMA
	OpSetRoot          = pb.OperationKind_OPERATION_KIND_SET_ROOT
	OpSetObjectState   = pb.OperationKind_OPERATION_KIND_SET_OBJECT_STATE
	OpSetQuarantine    = pb.OperationKind_OPERATION_KIND_SET_QUARANTINE
)

// checkFence takes a nil cycle for any other command.
func (s *State) checkFence(cycle *pb.Cycle) error {
	if cycle == nil {
		return nil
	}
	base := cycle.GetBase()
	isCurrent := base == s.number || cycle.GetIsPipelined() && s.fenceNumber <= base && base < s.number
	if cycle.GetTerm() != s.term || !isCurrent {
		return catalog.Errorf(catalog.Conflict, "cycle of term %d on number %d is fenced: the term is %d and the number is %d",
			cycle.GetTerm(), cycle.GetBase(), s.term, s.number)
	}
	return nil
}

func (s *State) applyCycle(cycle *pb.Cycle) {
	expiredNumber := min(cycle.GetExpiredNumber(), s.number)
	for _, operation := range cycle.GetOperations() {
		if s.applyOperation(operation, expiredNumber) {
			s.transaction.numbered = true
		} else {
			s.transaction.result.Skipped = append(s.transaction.result.Skipped, operation)
		}
	}
}

// applyOperation returns false, having changed nothing, if a precondition fails.
func (s *State) applyOperation(operation *pb.Operation, expiredNumber uint64) bool {
	switch {
	case operation.GetChange() != 0:
		change := s.PendingChange(operation.GetChange())
		return !change.IsZero() && s.applyChangeOperation(operation, change)
	case operation.GetWorker() == 0 && operation.GetVersion() == 0:
		return s.applyClusterOperation(operation, expiredNumber)
	case operation.GetWorker() == 0:
		version := s.Version(operation.GetVersion())
		return !version.IsZero() && s.applyVersionOperation(operation, version, expiredNumber)
	}
	worker := s.Worker(operation.GetWorker())
	switch {
	case worker.IsZero():
		return false
	case operation.GetKind() == OpListInventory:
		return s.listInventory(operation, worker)
	case operation.GetVersion() == 0:
		return s.applyWorkerOperation(operation, worker)
	case operation.GetKind() == OpRecordUnknown:
		return s.recordUnknownCopy(operation, worker)
	}
	version := s.Version(operation.GetVersion())
	return !version.IsZero() && s.applyReplicaOperation(operation, version, worker, expiredNumber)
}

func (s *State) applyClusterOperation(operation *pb.Operation, expiredNumber uint64) bool {
	switch kind := operation.GetKind(); {
	case kind == OpRegisterWorker:
		return s.registerWorker(operation.GetRegistration())
	case kind == OpEndRetentionHold && s.catalog.RetentionHold() != 0 && s.catalog.RetentionHold() <= expiredNumber:
		return s.tryEffect(catalog.NewEndRetentionHoldEffect())
	case kind == OpEnableParts && !s.catalog.ArePartsEnabled():
		return s.tryEffect(catalog.NewEnablePartsEffect())
	case kind == OpEndRestore && s.restoring:
		s.endRestore()
	default:
		return false
	}
	return true
}

func (s *State) applyVersionOperation(operation *pb.Operation, version Version, expiredNumber uint64) bool {
	switch kind, amount := operation.GetKind(), operation.GetAmount(); {
	case kind == OpExpireVersion && version.Phase() == catalog.Replaced && version.ReplacedAt() <= s.GetExpiryLimit(expiredNumber):
		return s.tryEffect(catalog.NewExpireEffect(version.ID()))
	case kind == OpExpireVersion && version.Phase() == catalog.Expired && version.IsPart():
		// An earlier operation has expired all the parts of its version.
	case kind == OpSplitVersion && s.CanSplit(version) && version.Change().IsStarted():
		return s.tryEffect(catalog.NewSplitEffect(version.ID()))
	case kind == OpDiscardParts:
		return s.tryEffect(catalog.NewDiscardPartsEffect(version.ID()))
	case kind == OpJoinParts && (version.hasConfirmedFloor() || version.IsLive() && s.CanJoinBelowFloor(version, expiredNumber)):
		return s.joinParts(version)
	case kind == OpSetExtraReplicas && version.IsLive() && amount >= 0 && amount <= math.MaxUint16:
		s.touchVersion(version)
		version.extraReplicas = uint16(amount)
	case kind == OpAcceptSchema:
		return s.tryEffect(&pb.CatalogEffect{Effect: &pb.CatalogEffect_AcceptSchema{AcceptSchema: operation.GetSchema()}})
	case kind == OpSetRoot:
		return s.tryEffect(catalog.NewRootEffect(version.ID(), operation.GetRoot(), operation.GetFormat()))
	case kind == OpSetObjectState:
		return s.setObjectState(version, operation.GetObjectState())
	default:
		return false
	}
	return true
}

func (s *State) applyWorkerOperation(operation *pb.Operation, worker Worker) bool {
	isCurrent := operation.GetIncarnation() == worker.incarnation
	switch kind := operation.GetKind(); {
	case kind == OpSetLiveness:
		return s.setLiveness(worker, operation.GetLiveness())
	case kind == OpDrainWorker && !worker.draining:
		s.setDraining(worker, true, true)
	case kind == OpUndrainWorker && worker.drainIsVoluntary:
		s.setDraining(worker, false, false)
	case kind == OpRemoveWorker:
		return s.removeWorker(worker)
	case kind == OpSetQuarantine && operation.GetMessage() != worker.quarantineReason:
		s.touchStatus(worker)
		worker.quarantineReason, worker.quarantineCount, worker.quarantineChangedAt = operation.GetMessage(), uint32(operation.GetAmount()), s.elapsed
	case kind == OpSetCapacity && isCurrent:
		return s.setCapacity(worker, operation.GetAmount())
	case kind == OpRecordProbe && isCurrent:
		s.touchStatus(worker)
		worker.reachable, worker.probeError = operation.GetMessage() == "", operation.GetMessage()
	case kind == OpSetRoute && isCurrent:
		return s.setRoute(worker, operation.GetRoute())
	case kind == OpReconcileWorker && isCurrent && worker.liveness != Dead && operation.GetApplied() >= worker.lastRemoval:
		s.touchStatus(worker)
		worker.reconciled = true
	case kind == OpReconcileWorker && isCurrent && worker.liveness == Dead && worker.draining && s.CommandVersion() >= 5:
		s.touchStatus(worker)
		worker.wasReconciled = true
	default:
		return false
	}
	return true
}

func (s *State) applyChangeOperation(operation *pb.Operation, change Change) bool {
	switch kind := operation.GetKind(); {
	case kind == OpStartChange && !change.started:
		s.touchChange(change)
		change.started = true
	case kind == OpSuspendChange && change.started && !change.IsDecided():
		s.touchChange(change)
		change.started = false
		for _, version := range change.adds {
			s.releaseReplicas(version)
		}
		s.discardParts(change, func(Version) bool { return true })
	case kind == OpWithdrawDecision && s.canWithdraw(change):
		return s.tryEffect(catalog.NewWithdrawEffect(change.ID()))
	case kind == OpDecideChange && change.CheckDecidable() == nil && s.hasFloors(change):
		s.discardParts(change, Version.hasConfirmedFloor)
		return s.tryEffect(catalog.NewDecideEffect(change.ID()))
	case kind == OpPublishChange && s.catalog.HasGenerations():
		return change.IsDecisionInForce() && s.publishGenerations(change.Generation())
	case kind == OpPublishChange && s.catalog.CanPublish(change.catalogChange, s.ArchivedSequence()) && s.hasFloors(change):
		return s.tryEffect(catalog.NewPublishEffect(change.ID()))
	case kind == OpFailChange:
		return s.tryEffect(catalog.NewFailEffect(change.ID(), operation.GetMessage()))
	default:
		return false
	}
	return true
}
