package recovery

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/archive"
	"github.com/fathom-archive/chunksched/internal/scheduler/archiver"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/checkpoint"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file builds the first state of a new epoch, and seals the archive.

// sealPayload is a stored format.
type sealPayload struct {
	FounderIDs []string `json:"founder_ids"`
	// ReplacedClusterID is that of the cluster that a backup has replaced.
	ReplacedClusterID string `json:"replaced_cluster_id,omitempty"`
}

// RecoverFromArchive implements consensus.Config.Recover.
func (m *Manager) RecoverFromArchive(ctx context.Context, recovery *consensus.Recovery) error {
	found, head, err := m.findArchive(ctx)
	if err != nil || recovery.IsSuperseded(head.History) {
		return err
	}
	if err := checkAddresses(head, recovery); err != nil {
		return err
	}
	if err := m.archiveLocator.CheckIsOnlyArchive(ctx, found); err != nil {
		return err
	}
	// This also verifies an archive whose content a disk has, because the next recovery may need it.
	archived, head, err := loadCatalog(ctx, found)
	if err != nil || recovery.IsSuperseded(head.History) {
		return err
	}
	state, diskErr := replayDisk(recovery)
	if diskErr == nil {
		diskErr = found.CheckState(ctx, head, archive.State{
			ClusterID: state.ClusterID(), Epoch: state.Catalog().Epoch(), ArchivedSequence: state.ArchivedSequence(), Records: archiver.Records(state.UnarchivedRecords()),
		})
		if diskErr != nil && !errors.Is(diskErr, archive.ErrFenced) && !errors.Is(diskErr, archive.ErrDiverged) {
			return diskErr
		}
	}
	if reference, _ := m.readArchiveReference(); errors.Is(diskErr, errUnconvertedDisk) && reference.URL == "" && !recovery.IsAuthorized {
		// An old copy looks like a cluster that has undone its upgrade, and run on since.
		return fmt.Errorf("%w, and may be newer than the archive: choose another --archive, or discard it with 'chunksched recover'", diskErr)
	}
	if diskErr != nil {
		m.process.Logger.Warn("recovering from the archive alone", "reason", diskErr)
		state = placement.NewFromCatalog(archived)
	}
	view := m.driver.Lock()
	lostEpoch := view.Core.GetLostEpoch()
	view.Unlock()
	if err := state.BeginRecovery(max(head.Epoch, lostEpoch)+1, 0); err != nil {
		return err
	}
	var seal archive.Seal
	for _, record := range state.UnarchivedRecords()[head.LastSequence-state.ArchivedSequence():] {
		encoded, err := proto.Marshal(record)
		if err != nil {
			return err
		}
		seal.Records = append(seal.Records, encoded)
	}
	return m.sealArchive(ctx, recovery, found, head, state, seal)
}

// checkAddresses keeps a copy of the cluster from fencing the original, and replaced schedulers from fencing their successors.
func checkAddresses(head *archive.Head, recovery *consensus.Recovery) error {
	knownCount := 0
	for name, address := range recovery.Addresses {
		if head.Schedulers[name] == address {
			knownCount++
		}
	}
	if 2*knownCount > len(head.Schedulers) || recovery.IsAuthorized {
		return nil
	}
	return fmt.Errorf("the archive belongs to the schedulers %v, and these are %v: if those are lost, run 'chunksched recover'; a copy of a cluster needs its own --archive",
		head.Schedulers, recovery.Addresses)
}

func loadCatalog(ctx context.Context, source *archive.Archive) (*catalog.Catalog, *archive.Head, error) {
	contents, err := source.Load(ctx)
	if err != nil {
		return nil, nil, err
	}
	loaded, err := checkpoint.DecodeCatalog(contents.Checkpoint)
	for index := 0; err == nil && index < len(contents.Records); index++ {
		record := &pb.CatalogRecord{}
		if err = proto.Unmarshal(contents.Records[index], record); err == nil {
			err = loaded.Replay(record)
		}
	}
	if err != nil {
		return nil, nil, fmt.Errorf("load the catalog of archive %s: %w", source.URL(), err)
	}
	return loaded, contents.Head, nil
}

// sealArchive completes seal, which has the content. The state is stored first, so that a failing disk uses up no epoch.
func (m *Manager) sealArchive(ctx context.Context, recovery *consensus.Recovery, target *archive.Archive, head *archive.Head, state *placement.State, seal archive.Seal) (err error) {
	seal.Epoch, seal.Schedulers = nodeprotocol.GetEpoch(state.Number()), m.process.GetSchedulerAddresses()
	maps.Copy(seal.Schedulers, head.Schedulers)
	maps.Copy(seal.Schedulers, recovery.Addresses)
	payload := sealPayload{FounderIDs: recovery.FounderIDs}
	if state.ClusterID() != head.ClusterId {
		payload.ReplacedClusterID = head.ClusterId
	}
	if seal.Payload, err = json.Marshal(payload); err != nil {
		return err
	}
	if seal.History, err = recovery.StageHistory(seal.Epoch, driver.NewDetachedCheckpoint(state)); err != nil {
		return fmt.Errorf("store the recovered state: %w", err)
	}
	if _, err := target.Seal(ctx, head, seal); err != nil {
		return err
	}
	m.hasConflict.Store(true)
	m.process.Logger.Warn("sealed the archive", "epoch", seal.Epoch, "archive", target.URL(), "sequence", state.Catalog().Sequence())
	return nil
}

// replaceClusterByBackup makes the schedulers continue the cluster of backup, and returns the first
// number of the new epoch. It takes ownership of backup. The schedulers restart within a second afterwards.
func (m *Manager) replaceClusterByBackup(ctx context.Context, backup *catalog.Catalog) (number uint64, err error) {
	backupNumber := backup.LastNumber()
	err = m.process.Node.Recover(ctx, func(ctx context.Context, recovery *consensus.Recovery) error {
		found, _, err := m.findArchive(ctx)
		if err != nil {
			return err
		}
		// The seal fails if anything is acknowledged after this read.
		replaced, head, err := loadCatalog(ctx, found)
		if err != nil {
			return err
		}
		effects := []*pb.CatalogEffect{catalog.NewArchiveEffect(found.URL()), catalog.NewRosterEffect(nil, backup.Roster().GetNames())}
		effects = append(effects, backup.ListInvitationEffects(replaced)...)
		for _, name := range replaced.RevokedNodes() {
			effects = append(effects, catalog.NewRevokeEffect(name))
		}
		for _, effect := range effects {
			if err := backup.Apply(effect, catalog.Commit{Number: backupNumber}).Err; err != nil {
				return err
			}
		}
		state := placement.NewFromCatalog(backup)
		nodeEpoch, err := driver.ReadLocal(m.driver, func(view driver.View) (uint64, error) { return view.Core.FindRefusedEpoch(state), nil })
		if err := errors.Join(err, state.BeginRecovery(max(nodeEpoch, head.Epoch, backup.Epoch())+1, backupNumber)); err != nil {
			return err
		}
		seal, content := archive.Seal{ClusterID: state.ClusterID()}, driver.NewDetachedCheckpoint(state)
		if seal.Checkpoint, err = found.WriteCheckpoint(ctx, head, backup.Sequence(), content.Encode); err != nil {
			return err
		}
		number = state.Number()
		return m.sealArchive(ctx, recovery, found, head, state, seal)
	})
	return number, err
}

// HandleArchiveConflict follows the proof that the leader's log lacks commits, or is superseded. It may be called with the driver's mutex.
func (m *Manager) HandleArchiveConflict(cause error) {
	if m.hasConflict.Swap(true) {
		return
	}
	m.process.Go(func() {
		var hasArchive bool
		m.driver.RunEvent(func(view driver.View) {
			if hasArchive = view.Catalog().ArchiveURL() != ""; hasArchive {
				view.Core.ObserveConflict()
			}
		})
		if !hasArchive {
			// An archive that this log did not begin may be the outdated one. The status shows the conflict.
			m.hasConflict.Store(false)
			return
		}
		m.process.Logger.Error("publication has stopped, and the schedulers recover from the archive", "cause", cause)
		for {
			err := m.process.Node.Recover(m.process.Context, m.RecoverFromArchive)
			if err == nil || m.process.Context.Err() != nil {
				return
			}
			m.process.Logger.Error("cannot recover from the archive", "error", err)
			// The next leader finds the conflict again.
			if !ctxtime.Sleep(m.process.Context, m.process.GetTimeout()) || m.process.Node.Barrier(m.process.Context) != nil {
				m.hasConflict.Store(false)
				return
			}
		}
	})
}
