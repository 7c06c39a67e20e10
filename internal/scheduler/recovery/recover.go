package recovery

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/protocol/generation"
	"github.com/fathom-archive/chunksched/internal/scheduler/archive"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/checkpoint"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/process"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file builds the first state of a new epoch, and seals the archive.

const (
	// immediateSealCount recoveries in a row need no delay. It then doubles from a second, up to maxSealDelay.
	immediateSealCount = 4
	maxSealDelay       = time.Hour
)

// sealPayload is a stored format.
type sealPayload struct {
	FounderIDs []string `json:"founder_ids"`
	// ReplacedClusterID is that of the cluster that a backup or a copy has last replaced. Later seals repeat it, for a disk that has not caught up since.
	ReplacedClusterID string `json:"replaced_cluster_id,omitempty"`
	// SealCount counts the seals since a recovery last ended, this one included.
	SealCount int `json:"seal_count,omitempty"`
	// IsAuthorized means that an administrator has accepted the replacement of the founders' disks.
	IsAuthorized bool `json:"is_authorized,omitempty"`
	// IsFromEmptyDisk means that the nominee's disk named no archive, so that only the configuration has selected this one.
	// Later seals repeat it until all members are founders, or a loss is accepted.
	IsFromEmptyDisk bool `json:"is_from_empty_disk,omitempty"`
}

// newSealPayload describes the seal that follows head, and continues from current.
func newSealPayload(head *archive.Head, current *catalog.Catalog) sealPayload {
	if current.RecoveredSequence() == 0 {
		return sealPayload{SealCount: 1}
	}
	return sealPayload{SealCount: decodeSealPayload(head).SealCount + 1}
}

// getDelay returns how long a process must have run before it writes this seal. Each seal restarts the schedulers.
func (p sealPayload) getDelay() time.Duration {
	const maxDoublings = 20
	if p.SealCount <= immediateSealCount {
		return 0
	}
	return min(time.Second<<min(p.SealCount-immediateSealCount-1, maxDoublings), maxSealDelay)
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
	if err := m.archiveLocator.CheckIsOnlyArchive(ctx, found, recovery.MajorityDiskURL); err != nil {
		return err
	}
	archived, head, err := loadCatalog(ctx, found)
	if err != nil || recovery.IsSuperseded(head.History) {
		return err
	}
	if recovery.IsCopy() {
		return m.sealAsCopy(ctx, recovery, found, head, archived)
	}
	if err := m.checkOwnership(ctx, found, head, archived, recovery.Addresses); err != nil {
		return err
	}
	mayBeCopy := !hasArchivedAddresses(head, recovery.Addresses) || m.isAtOtherURL(found, head, archived)
	state, unusableReason, err := m.loadDiskState(ctx, recovery, found, head)
	if err != nil {
		return err
	}
	if unusableReason != nil {
		m.process.Logger.Warn("recovering from the archive alone", "reason", unusableReason)
		state = placement.NewFromCatalog(archived)
	}
	if err := m.checkConversion(state.Catalog()); err != nil {
		return err
	}
	input := m.newRecoveryInput(state.ClusterID(), head)
	input.ArchivedSequence, input.IsFromDisk = head.LastSequence, unusableReason == nil
	payload := newSealPayload(head, state.Catalog())
	if remaining := payload.getDelay() - time.Since(m.startedAt); remaining > 0 && !recovery.IsAuthorized &&
		input.LastKnownNumber == 0 {
		return fmt.Errorf("the last %d recoveries have not ended, so the next one waits for %s: remove their cause, and then run 'chunksched recover' to skip the delay",
			payload.SealCount-1, remaining.Round(time.Second))
	}
	if err := state.Recover(input); err != nil {
		return err
	}
	if mayBeCopy {
		state.Catalog().InheritUploads()
		state.Catalog().RecordBranch()
	}
	return m.sealArchive(ctx, recovery, found, head, state, payload)
}

// newRecoveryInput has what the core knows for a seal of the cluster clusterID that follows head.
func (m *Manager) newRecoveryInput(clusterID string, head *archive.Head) placement.Recovery {
	view := m.driver.Lock()
	defer view.Unlock()
	// The epoch of a replaced cluster can exceed the clock's bound for this one.
	headPosition := generation.Position{Number: generation.GetFirstNumber(head.Epoch)}
	return placement.Recovery{
		SealID: process.NewRandomID() | 1, Now: m.process.ReadMedianClock(),
		LastKnownNumber: view.Core.GetAcceptedLoss(),
		Positions:       append(view.Core.ListUncoveredPositions(clusterID), headPosition),
	}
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

// sealArchive makes state the archive's content. The state is stored first, so that a failing disk uses up no epoch.
func (m *Manager) sealArchive(ctx context.Context, recovery *consensus.Recovery, target *archive.Archive, head *archive.Head, state *placement.State, payload sealPayload) (err error) {
	seal := archive.Seal{Epoch: state.Catalog().Epoch(), ClusterID: state.ClusterID(), Schedulers: m.process.GetSchedulerAddresses()}
	payload.IsAuthorized, payload.IsFromEmptyDisk = recovery.IsAuthorized || recovery.IsCopy(), m.isSealFromEmptyDisk(recovery, head, state.Catalog())
	if payload.FounderIDs = recovery.FounderIDs; state.ClusterID() == head.ClusterId {
		maps.Copy(seal.Schedulers, head.Schedulers)
		payload.ReplacedClusterID = decodeSealPayload(head).ReplacedClusterID
	} else {
		payload.ReplacedClusterID = head.ClusterId
	}
	maps.Copy(seal.Schedulers, recovery.Addresses)
	if seal.Payload, err = json.Marshal(payload); err != nil {
		return err
	}
	if seal.History, err = recovery.StageHistory(seal.Epoch, driver.NewDetachedCheckpoint(state)); err != nil {
		return fmt.Errorf("store the recovered state: %w", err)
	}
	if seal.Checkpoint, err = target.WriteCheckpoint(ctx, head, state.Catalog().Sequence(), driver.NewDetachedCheckpoint(state).Encode); err != nil {
		return err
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
		effects := backup.ListInvitationEffects(replaced)
		for _, name := range replaced.RevokedNodes() {
			effects = append(effects, catalog.NewRevokeEffect(name))
		}
		number, err = m.fillArchive(ctx, recovery, found, head, backup, effects,
			replaced.GetPosition(replaced.Sequence(), 0))
		return err
	})
	return number, err
}

// fillArchive seals target with source and effects, and returns the first number. Whatever followed source is a lost history.
func (m *Manager) fillArchive(
	ctx context.Context, recovery *consensus.Recovery, target *archive.Archive, head *archive.Head,
	source *catalog.Catalog, effects []*pb.CatalogEffect, replaced ...generation.Position,
) (uint64, error) {
	input, lastNumber := m.newRecoveryInput(source.ClusterID(), head), source.LastNumber()
	input.ArchivedSequence, input.LastKnownNumber = source.Sequence(), lastNumber
	input.Positions = append(input.Positions, replaced...)
	for _, effect := range append(effects, catalog.NewArchiveEffect(target.URL()), catalog.NewRosterEffect(nil, source.Roster().GetNames())) {
		if err := source.Apply(effect, catalog.Commit{Number: lastNumber}).Err; err != nil {
			return 0, err
		}
	}
	state := placement.NewFromCatalog(source)
	if err := state.Recover(input); err != nil {
		return 0, err
	}
	return state.Number(), m.sealArchive(ctx, recovery, target, head, state, sealPayload{SealCount: 1})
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
			m.conflictFailure.Store(new(fmt.Errorf("%w, and the recovery fails: %w", cause, err)))
			// The next leader finds the conflict again.
			if !ctxtime.Sleep(m.process.Context, m.process.GetTimeout()) || m.process.Node.Barrier(m.process.Context) != nil {
				m.hasConflict.Store(false)
				return
			}
		}
	})
}
