package placement

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/generation"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/usage"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file holds the state's part of a recovery, in which inventories rebuild the replica records.

// RaiseCommandVersion converts a state that is not yet in use, unless it has the newest command version.
func (s *State) RaiseCommandVersion(now time.Time) error {
	if s.CommandVersion() == catalog.MaxCommandVersion {
		return nil
	}
	return s.Apply(s.term, &pb.Command{CommandVersion: catalog.MaxCommandVersion, UnixMilliseconds: now.UnixMilli()}).Err
}

// Seal begins a recovery of a state that is not yet in use. It publishes the reserved generations, and discards
// every replica record. now is for RaiseCommandVersion.
func (s *State) Seal(seal *pb.BeginEpoch, now time.Time) error {
	if err := s.RaiseCommandVersion(now); err != nil {
		return err
	}
	next := max(s.catalog.History().Generation+1, seal.GetMinGeneration())
	if next > generation.MaxGeneration {
		return catalog.Errorf(catalog.Conflict, "generation %d: %v", next, generation.ErrExhausted)
	}
	return s.BeginEpoch(seal, generation.GetFirstNumber(next))
}

// BeginEpoch is Seal for a given first number, and at any command version.
func (s *State) BeginEpoch(seal *pb.BeginEpoch, firstNumber uint64) error {
	if s.CommandVersion() >= 5 {
		s.catalog.RecordEpochEnd(firstNumber, seal.GetLastKnownNumber() != 0)
	}
	s.beginTransaction()
	s.transaction.number = firstNumber
	effect := &pb.CatalogEffect{Effect: &pb.CatalogEffect_BeginEpoch{BeginEpoch: seal}}
	if err := s.applyEffect(effect).Err; err != nil {
		return err
	}
	former := *s
	s.loadCatalog(former.catalog)
	s.buildIndexes()
	s.unarchived, s.elapsed, s.lastWorker = former.unarchived, former.elapsed, former.lastWorker
	s.number, s.historyStart, s.restoring = former.transaction.number, former.transaction.number, true
	s.usageHour, s.servedBatches = former.usageHour, usage.MergeBatches(former.catalog.ServedBatches(), former.servedBatches)
	s.loadCommitAges()
	for worker := range former.Workers() {
		worker.openUsage = former.getOpenUsage(worker)
		record := worker.toRecord()
		record.Registration.Session, record.Incarnation, record.Status.Reconciled, record.Status.WasReconciled = 0, s.number, false, false
		if err := s.loadWorker(record); err != nil {
			return err
		}
	}
	return nil
}

// IsRestoring reports whether replica records are still being rebuilt after a seal.
func (s *State) IsRestoring() bool { return s.restoring }

// listInventory needs no eligible worker, because the lost history may have listed any of these copies.
// The planner retires the surplus after the recovery.
func (s *State) listInventory(operation *pb.Operation, worker Worker) bool {
	if !s.restoring || worker.liveness == Dead || operation.GetIncarnation() != worker.incarnation || operation.GetApplied() < worker.lastRemoval {
		return false
	}
	for _, version := range s.LookUpVersions(DecodeInventory(operation)) {
		switch {
		case version.IsZero() || version.Phase() != catalog.Visible || !version.FindReplica(worker).IsZero():
		case version.HasParts():
			s.setReplica(version, worker, Confirmed)
		default:
			// Neither the routing nor the planner follows these records, so Result.Versions omits them.
			s.preserveVersion(version)
			delta := s.touchWorker(worker)
			delta.versions = append(delta.versions, version)
			s.addRecord(version, replicaRecord{worker: worker, state: Listed, since: s.transaction.number})
			if version.ReplicaCount() >= version.Floor() {
				s.indexIrregular(slices.Values([]Version{version}))
			}
		}
	}
	return true
}

// EncodeInventory returns pb.Operation.VersionDifferences, in the array of ids.
func EncodeInventory(ids []uint64) []uint64 {
	for index := len(ids) - 1; index > 0; index-- {
		ids[index] -= ids[index-1]
	}
	return ids
}

// DecodeInventory returns the IDs of an OpListInventory, and none for any other operation.
func DecodeInventory(operation *pb.Operation) []uint64 {
	ids := slices.Clone(operation.GetVersionDifferences())
	for index := 1; index < len(ids); index++ {
		ids[index] += ids[index-1]
	}
	return ids
}

func (s *State) endRestore() {
	s.repeatLostJoins()
	// Gateways get no earlier number of this epoch.
	s.restoring, s.historyStart = false, s.transaction.number
	if s.CommandVersion() >= 5 {
		s.recoveryEnd = s.transaction.number
	}
	s.transaction.result.ReplacesRouting = true
	s.applyEffect(catalog.NewEndRecoveryEffect())
}

// IsFormerHistoryRetained reports whether gateways may still route by a snapshot from before
// a recovery. Its retention starts only when the recovery ends.
func (s *State) IsFormerHistoryRetained(expiredNumber uint64) bool {
	return s.restoring || s.catalog.Epoch() > 0 && s.historyStart > expiredNumber
}
