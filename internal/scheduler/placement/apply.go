package placement

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Result is the outcome of one command and everything that it changed.
type Result struct {
	// Err is the refusal of the whole command.
	Err error
	// Effects has the outcome of each effect of the command. That of a staged effect is in the result of its last fragment.
	Effects []catalog.Outcome
	// Records holds the catalog's new records, which are never modified.
	Records []*pb.CatalogRecord
	// FalseRootVersions holds the IDs of the versions whose root was replaced.
	FalseRootVersions []uint64
	// Skipped holds the operations of a Cycle whose preconditions did not hold.
	Skipped []*pb.Operation

	// Delta is the change of the routing snapshot, without its checksum. It is
	// nil unless the command took a number.
	Delta *pb.SnapshotDelta
	// RoutingChange is the effect of Delta's chunks and expired versions.
	RoutingChange snapshot.ChunkTotals
	// ReplacesRouting means that the command has ended a recovery, so that the snapshot is RoutingPages, and not the result of Delta.
	ReplacesRouting bool
	// Assignments has a delta for each worker whose records or status changed.
	Assignments []WorkerAssignment
	// SettingsChanged is also true when a node was revoked.
	SettingsChanged bool

	// The entities that were created, changed or removed.
	Versions []Version
	Changes  []Change
	Datasets []Dataset
}

// WorkerAssignment is one worker's view of a commit.
type WorkerAssignment struct {
	Worker     Worker
	Assignment *pb.Assignment
	// StatusChanged is also true after a registration and a removal.
	StatusChanged bool
}

// Apply executes the command of a log entry of the given Raft term.
func (s *State) Apply(term uint64, command *pb.Command) *Result {
	s.term = term
	result := s.beginTransaction()
	s.transaction.unixMilliseconds = command.GetUnixMilliseconds()
	if result.Err = s.checkFence(command.GetCycle()); result.Err == nil {
		result.Err = s.checkRemainingSteps(command)
	}
	if result.Err == nil {
		s.raiseArchivedSequence(command.GetArchivedSequence())
		s.publishGenerations(0)
		result.Err = s.dispatchCommand(command)
		s.reserveRollover()
	}
	s.commitTransaction()
	if result.Delta != nil && command.GetCycle() == nil && s.CommandVersion() >= 6 {
		s.fenceNumber = s.number
	}
	return result
}

func (s *State) dispatchCommand(command *pb.Command) error {
	if version := command.GetCommandVersion(); version > s.CommandVersion() && s.ClusterID() != "" {
		if err := s.raiseCommandVersion(version); err != nil {
			return err
		}
		// A scheduler of v0.4.0 has sent these without their former key fields, which no checksum covers.
		for dataset := range s.catalog.RoutedDatasets(s.ArchivedSequence(), s.transaction.number) {
			if len(dataset.ToRouting().GetFormerKeyFields()) > 0 {
				s.touchDataset(dataset)
			}
		}
	}
	if initialize := command.GetInitialize(); initialize != nil {
		return s.applyInitialize(initialize, command.GetCommandVersion())
	}
	if s.ClusterID() == "" {
		return catalog.Errorf(catalog.Unavailable, "the cluster is not yet initialized")
	}
	switch command := command.GetCommand().(type) {
	case *pb.Command_Cycle:
		s.applyCycle(command.Cycle)
		return nil
	case *pb.Command_Barrier:
		s.applyBarrier(command.Barrier)
		return nil
	case *pb.Command_Effects:
		for _, effect := range command.Effects.GetEffects() {
			s.applyProposedEffect(effect)
		}
		return nil
	case *pb.Command_StageEffect:
		s.applyFragment(command.StageEffect)
		return nil
	case *pb.Command_ServedBytes:
		return s.applyServedBytes(command.ServedBytes)
	case *pb.Command_CloseUsage:
		s.applyCloseUsage(command.CloseUsage)
		return nil
	case *pb.Command_MarkDead:
		return s.applyMarkDead(command.MarkDead)
	case nil:
		return nil
	default:
		return catalog.Errorf(catalog.Invalid, "unknown command type %T", command)
	}
}

func (s *State) applyBarrier(barrier *pb.Barrier) {
	s.watermark = max(s.watermark, min(barrier.GetWatermark(), s.number))
	s.addElapsedTime(time.Duration(barrier.GetElapsedNanoseconds()), barrier.GetElapsedSince())
	s.recordExtendedLease(time.Duration(barrier.GetExtendedLeaseNanoseconds()))
	s.expireStagings()
	s.closeUsageHour()
	if barrier.GetGateways() != nil {
		s.setGateways(barrier.GetGateways().GetNames())
	}
}
