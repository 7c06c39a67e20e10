package recovery

import (
	"context"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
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
	// A recovery that has not ended has published nothing, and may be an abandoned one from a wrong archive.
	disk, unusableReason := replayDisk(recovery)
	if unusableReason == nil && disk.ClusterID() == head.ClusterId && disk.AnnouncedSequence() != 0 && !precedesLastLoss(disk.Catalog().LastNumber(), archived) {
		return m.refuseSeal(found, head, disk, true)
	}
	return nil
}

// precedesLastLoss takes a number whose epoch is not below that of archived. The offsets of epochs follow the wall clock.
func precedesLastLoss(number uint64, archived *catalog.Catalog) bool {
	const epochSize = 1 << nodeprotocol.EpochShift
	losses := archived.LostHistories()
	return len(losses) > 0 && number%epochSize < losses[len(losses)-1].GetNextNumber()%epochSize
}

// followsOtherHistory reports whether this seal has ended epoch, but not the history historyID.
func (p sealPayload) followsOtherHistory(epoch uint64, historyID string) bool {
	return p.PreviousHistoryID != "" && p.PreviousEpoch == epoch && p.PreviousHistoryID != historyID
}
