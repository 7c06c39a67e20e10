package recovery

import (
	"context"
	"slices"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file covers a disk whose recovery the archive lacks: the archive was rolled back to before that seal, and the other schedulers continue it.

// CheckOtherBranch implements consensus.Config.CheckOtherBranch. It replays the disk once for each history of the archive.
func (m *Manager) CheckOtherBranch(ctx context.Context, recovery *consensus.Recovery) error {
	found, head, err := m.findArchive(ctx)
	if err != nil {
		return err
	}
	branch := consensus.Branch{ClusterID: head.ClusterId, HistoryID: head.History}
	if compared := m.comparedBranch.Load(); compared != nil && *compared == branch {
		return nil
	}
	archived, head, err := loadCatalog(ctx, found)
	if err != nil || head.History != branch.HistoryID || head.History == m.process.Node.GetSealedHistoryID() || recovery.IsSuperseded(head.History) {
		return err
	}
	m.comparedBranch.Store(&branch)
	disk, unusableReason := replayDisk(recovery)
	if unusableReason != nil || disk.ClusterID() != head.ClusterId {
		return nil //nolint:nilerr // Such a disk proves nothing.
	}
	if compareBranches(disk, archived) == branchDiverged || disk.AnnouncedSequence() != 0 && !precedesLastLoss(disk.Catalog().LastNumber(), disk.Catalog(), archived) {
		return m.refuseSeal(found, head, disk, true)
	}
	return nil
}

// branchRelation is what epoch ends show of a disk. The offset of an epoch's first number distinguishes two recoveries that have begun that epoch.
type branchRelation int

const (
	// branchUndecided is for a disk in one of the archive's own epochs, and for one that no epoch end covers.
	branchUndecided branchRelation = iota
	// branchAbandoned means that the archive lacks only the disk's unfinished recoveries, which have published nothing. They may have acknowledged calls.
	branchAbandoned
	// branchDiverged means that the archive lacks a recovery that the disk has ended, or the records before its unfinished ones.
	branchDiverged
)

func compareBranches(disk *placement.State, archived *catalog.Catalog) branchRelation {
	current := disk.Catalog()
	if !lacksEpoch(archived, current.EpochStart()) || precedesLastLoss(current.LastNumber(), current, archived) {
		return branchUndecided
	}
	if disk.AnnouncedSequence() != 0 {
		return branchDiverged
	}
	published := findEpochEnd(current, func(end *pb.EpochEnd) bool { return end.GetLastSequence() == current.RecoveredSequence() })
	if published == nil {
		return branchUndecided
	}
	archivedEnd := findEpochEnd(archived, func(end *pb.EpochEnd) bool { return end.GetEpochStart() == published.GetEpochStart() })
	switch {
	case precedesLastLoss(published.GetLastNumber(), current, archived):
		return branchAbandoned
	case lacksEpoch(archived, published.GetEpochStart()):
		return branchDiverged
	case archivedEnd == nil:
		return branchUndecided
	case published.GetLastSequence() > archivedEnd.GetLastSequence():
		return branchDiverged
	}
	return branchAbandoned
}

// findEpochEnd returns nil if no epoch end of source matches.
func findEpochEnd(source *catalog.Catalog, matches func(*pb.EpochEnd) bool) *pb.EpochEnd {
	if index := slices.IndexFunc(source.EpochEnds(), matches); index >= 0 {
		return source.EpochEnds()[index]
	}
	return nil
}

// lacksEpoch reports whether archived proves that none of its epochs has the first number epochStart.
func lacksEpoch(archived *catalog.Catalog, epochStart uint64) bool {
	return epochStart > archived.EpochStart() ||
		findEpochEnd(archived, func(end *pb.EpochEnd) bool {
			return end.GetEpochStart() < epochStart && epochStart < end.GetNextStart()
		}) != nil
}

// precedesLastLoss reports whether the last accepted loss of archived covers number, which is from disk.
// A lost history can have a higher epoch than that loss, and the offsets of epochs follow the wall clock.
func precedesLastLoss(number uint64, disk, archived *catalog.Catalog) bool {
	const epochSize = 1 << nodeprotocol.EpochShift
	losses := archived.LostHistories()
	if len(losses) == 0 {
		return false
	}
	next := losses[len(losses)-1].GetNextNumber()
	// A history that continues the loss has no offset after a recovery by v0.4.0.
	continuesLoss := slices.ContainsFunc(disk.LostHistories(), func(loss *pb.LostHistory) bool { return loss.GetNextNumber() == next })
	return number < next || !continuesLoss && number%epochSize < next%epochSize
}

// followsOtherHistory reports whether this seal has ended epoch, but not the history historyID.
func (p sealPayload) followsOtherHistory(epoch uint64, historyID string) bool {
	return p.PreviousHistoryID != "" && p.PreviousEpoch == epoch && p.PreviousHistoryID != historyID
}
