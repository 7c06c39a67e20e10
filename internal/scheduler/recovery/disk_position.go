package recovery

import (
	"context"
	"fmt"

	"github.com/fathom-archive/chunksched/internal/scheduler/archive"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// This file compares the position of a scheduler's disk with an archive that others have sealed without it.
// The disk keeps its records while that archive lacks them, and its position stops the leader like a node's.

// sealRefusal is a result of checkSealHasRecords, which only another seal can change.
type sealRefusal struct {
	historyID string
	err       error
}

// GetDiskEvidence implements consensus.Config.GetDiskEvidence.
func (m *Manager) GetDiskEvidence() *consensus.DiskEvidence { return m.diskEvidence.Load() }

// ObserveDiskEvidence implements consensus.Config.OnDiskEvidence.
func (m *Manager) ObserveDiskEvidence(evidence consensus.DiskEvidence) {
	m.driver.RunEvent(func(view driver.View) {
		if evidence.ClusterID == view.State.ClusterID() {
			view.Core.PresentDiskPosition(evidence.Position, view.Now)
		}
	})
}

// CheckOtherBranch implements consensus.Config.CheckOtherBranch. It replays the disk once for each history of the
// archive. If that has the disk's records, the disk's number causes a seal with a later epoch, which the disk joins.
func (m *Manager) CheckOtherBranch(ctx context.Context, recovery *consensus.Recovery) error {
	found, head, err := m.findArchive(ctx)
	if err != nil {
		return err
	}
	compared := m.comparedHistoryID.Load()
	if compared != nil && *compared == head.History ||
		head.History == m.process.Node.GetSealedHistoryID() || recovery.IsSuperseded(head.History) {
		return nil
	}
	if disk, unusableReason := replayDisk(recovery); unusableReason == nil {
		err = m.checkSealHasRecords(ctx, found, head, disk)
	}
	if refusal := m.refusedSeal.Load(); err == nil || refusal != nil && refusal.historyID == head.History {
		m.comparedHistoryID.Store(&head.History)
	}
	return err
}

// checkSealHasRecords fails if found lacks the position of disk, and has not accepted that loss.
func (m *Manager) checkSealHasRecords(
	ctx context.Context, found *archive.Archive, head *archive.Head, disk *placement.State,
) error {
	if disk.ClusterID() != head.ClusterId {
		// A backup or a copy has replaced the cluster.
		return nil
	}
	archived, head, err := loadCatalog(ctx, found)
	if err != nil {
		return err
	}
	position := disk.GetPosition()
	m.diskEvidence.Store(&consensus.DiskEvidence{ClusterID: disk.ClusterID(), Position: position})
	isCovered := archived.CoversRecord(position)
	if isCovered && position.LineageID == 0 {
		if isCovered, err = precedesFormerSeal(ctx, found, head, archived, disk); err != nil {
			return err
		}
	}
	if isCovered {
		return nil
	}
	err = fmt.Errorf("the data directory of %s has acknowledged changes, up to sequence %d of epoch %d, "+
		"and may be newer than the archive %s, which was sealed without them: "+
		"to keep them, stop all schedulers, empty the other two data directories, and return to the current archive, "+
		"or else remove the sealed one, choose another --archive and vouch for this directory; to accept the loss, "+
		"run 'chunksched recover' if 'chunksched status' asks for it, and otherwise empty this directory",
		m.process.Name, position.Sequence, disk.Catalog().Epoch(), found.URL())
	m.refusedSeal.Store(&sealRefusal{historyID: head.History, err: err})
	return err
}

// precedesFormerSeal is for a disk of an earlier release, whose epoch a seal of v0.4.0 may have ended. Only the
// archive's segments record where: the last record of such a seal begins its epoch.
func precedesFormerSeal(
	ctx context.Context, found *archive.Archive, head *archive.Head, archived *catalog.Catalog, disk *placement.State,
) (bool, error) {
	if losses := archived.LostHistories(); len(losses) > 0 && disk.Number() < losses[len(losses)-1].GetNextNumber() {
		return true, nil
	}
	seal, err := found.ReadSealAfter(ctx, head, disk.Catalog().Epoch())
	return seal == nil || disk.ArchivedSequence() < seal.LastSequence, err
}
