package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/archive"
	"github.com/fathom-archive/chunksched/internal/scheduler/archiver"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// This file decides whether an archive may replace a scheduler's disk. Epochs and sequences do not order two
// histories, so a disk that does not contain the archive is replaced only if one of these holds:
//
//   - the archive continues the one that the disk names;
//   - a later disk names the archive, or both others do and are at least as new;
//   - an administrator has authorized the recovery.
//
// Even then, a seal replaces no disk that has acknowledged records which it lacks, until that loss is accepted.

// peerCount is the number of the other schedulers.
const peerCount = 2

// CheckDisk implements consensus.Config.CheckDisk.
func (m *Manager) CheckDisk(ctx context.Context, recovery *consensus.Recovery) error {
	found, head, err := m.findArchive(ctx)
	if err != nil || recovery.IsCopy() {
		return err
	}
	if recovery.IsSuperseded(head.History) {
		if !recovery.IsFounder && !m.hasOwnAddresses(head) {
			// A copy of a disk must not follow its source.
			if err := m.checkArchiveIsConfigured(ctx, found, head); err != nil {
				return err
			}
		}
		// These seals need no replay.
		if recovery.IsFounder && (decodeSealPayload(head).IsAuthorized || m.hasConsented.Load() && m.isURLOf(m.GetArchiveURL(), found)) {
			return nil
		}
		if refusal := m.refusedSeal.Load(); refusal != nil && refusal.historyID == head.History {
			return refusal.err
		}
	}
	_, _, err = m.loadDiskState(ctx, recovery, found, head)
	return err
}

// loadDiskState returns the state of this disk, or the reason to use the archive alone. After err, the archive must not replace the disk.
func (m *Manager) loadDiskState(ctx context.Context, recovery *consensus.Recovery, found *archive.Archive, head *archive.Head) (state *placement.State, unusableReason, err error) {
	isSuperseded := recovery.IsSuperseded(head.History)
	if !isSuperseded {
		defer func() { m.hasConsented.Store(err == nil) }()
	}
	state, unusableReason = replayDisk(recovery)
	if errors.Is(unusableReason, errEmptyDisk) {
		return nil, unusableReason, nil
	}
	if isSuperseded && unusableReason == nil {
		if err := m.checkSealHasRecords(ctx, found, head, state); err != nil {
			return nil, nil, err
		}
	}
	if isSuperseded && m.isURLOf(m.GetArchiveURL(), found) {
		return nil, archive.ErrFenced, nil
	}
	disk := diskPosition{archiveURL: m.GetArchiveURL(), isSuperseded: isSuperseded}
	disk.isUnreadable = unusableReason != nil && !errors.Is(unusableReason, errUnconvertedDisk)
	if unusableReason == nil {
		disk.archiveURL, disk.sequence = state.Catalog().ArchiveURL(), state.ArchivedSequence()
		switch unusableReason = found.CheckState(ctx, head, archive.State{
			ClusterID: state.ClusterID(), Epoch: state.Catalog().Epoch(), ArchivedSequence: state.ArchivedSequence(), Records: archiver.Records(state.UnarchivedRecords()),
		}); {
		case errors.Is(unusableReason, archive.ErrDamaged):
			return nil, nil, fmt.Errorf("%w: put the archive back, or vouch; to accept the loss, empty the data directory of %s", unusableReason, m.process.Name)
		case !errors.Is(unusableReason, archive.ErrFenced) && !errors.Is(unusableReason, archive.ErrDiverged):
			return state, nil, unusableReason
		}
	}
	return nil, unusableReason, m.checkDiskIsReplaceable(ctx, recovery, found, head, disk, unusableReason)
}

// isSealFromEmptyDisk returns sealPayload.IsFromEmptyDisk for the seal that follows head, and stores sealed.
func (m *Manager) isSealFromEmptyDisk(recovery *consensus.Recovery, head *archive.Head, sealed *catalog.Catalog) bool {
	return m.GetArchiveURL() == "" || decodeSealPayload(head).IsFromEmptyDisk && len(recovery.FounderIDs) <= peerCount && !sealed.IsEpochFromBackup()
}

// diskPosition is what is known of a disk that does not contain the archive. Its fields may be zero.
type diskPosition struct {
	archiveURL string
	// sequence is the last that the archive of archiveURL has confirmed.
	sequence     uint64
	isUnreadable bool
	// isSuperseded means that the archive already has the seal of a later epoch.
	isSuperseded bool
}

func (m *Manager) checkDiskIsReplaceable(ctx context.Context, recovery *consensus.Recovery, found *archive.Archive, head *archive.Head, disk diskPosition, cause error) error {
	isOtherURL := func(url string) bool { return !m.isURLOf(url, found) }
	newerCount := len(slices.DeleteFunc(slices.Clone(recovery.NewerDiskURLs), isOtherURL))
	// A disk that names no archive may be from an upgrade that was undone, whose log positions the other branch has used too.
	hasSuccessor := disk.archiveURL != "" && len(slices.DeleteFunc(slices.Clone(recovery.SuccessorDiskURLs), isOtherURL)) > 0 && disk.sequence <= head.LastSequence
	isSealed, acceptance := disk.isSuperseded, "run 'chunksched recover'"
	if isSealed {
		// An authorization ends with the first member that follows the seal, so it cannot cover all of them.
		acceptance = "empty it"
	}
	switch {
	case recovery.IsAuthorized && !isSealed:
		return nil
	case (hasSuccessor || newerCount == peerCount) && (!isSealed || !decodeSealPayload(head).IsFromEmptyDisk):
		return nil
	case disk.isUnreadable && !isSealed && newerCount == 0:
		// Only this disk may know that the archive was rolled back.
		return fmt.Errorf("the data directory of %s is the newest, and cannot be read (%w): repair it; to discard it, %s", m.process.Name, cause, acceptance)
	case m.isContinuedBy(ctx, disk, found), m.hasMovedAfter(ctx, disk, head):
		return nil
	}
	return fmt.Errorf("the data directory of %s names %s, and may be newer than the archive %s, which nothing shows to continue it: choose another --archive, or start all schedulers; "+
		"if the directory is outdated, %s", m.process.Name, cmp.Or(disk.archiveURL, "no archive"), found.URL(), acceptance)
}

func (m *Manager) isURLOf(archiveURL string, found *archive.Archive) bool {
	if archiveURL == "" || archiveURL == found.URL() {
		return archiveURL != ""
	}
	named, err := m.archiveLocator.OpenURL(archiveURL)
	return err == nil && named.URL() == found.URL()
}

// isContinuedBy reports whether found is the archive of disk, the end of that archive's pointers, or a copy of it.
func (m *Manager) isContinuedBy(ctx context.Context, disk diskPosition, found *archive.Archive) bool {
	if disk.archiveURL == "" {
		return false
	}
	if m.isURLOf(disk.archiveURL, found) {
		return true
	}
	// The catalog of a copy names its source until a leader has moved the archive.
	archived, _, err := loadCatalog(ctx, found)
	return err == nil && archived.ArchiveURL() == disk.archiveURL || m.pointsTo(ctx, disk, found)
}

// hasMovedAfter reports whether a leader of the disk's history has moved its archive to that of head with all
// records of the disk, and no leader has returned to it. Such a move leaves no pointer if the former store is down.
func (m *Manager) hasMovedAfter(ctx context.Context, disk diskPosition, head *archive.Head) bool {
	move := head.GetLastMove()
	if move == nil || disk.sequence == 0 || disk.sequence > move.GetSequence() ||
		move.GetFromUrl() != disk.archiveURL || move.GetHistory() != m.process.Node.GetSealedHistoryID() {
		return false
	}
	former, err := m.archiveLocator.OpenURL(disk.archiveURL)
	if err != nil {
		return true
	}
	// A store that does not answer tells no more than it would to an empty disk.
	formerHead, err := former.ReadHead(ctx)
	return err != nil || formerHead.History == move.GetHistory() && formerHead.LastSequence <= move.GetSequence() && formerHead.MovedTo == ""
}

func (m *Manager) pointsTo(ctx context.Context, disk diskPosition, found *archive.Archive) bool {
	var visitedURLs []string
	for url := disk.archiveURL; !m.isURLOf(url, found); {
		current, err := m.archiveLocator.OpenURL(url)
		if err != nil || slices.Contains(visitedURLs, url) {
			return false
		}
		head, err := current.ReadHead(ctx)
		if err != nil || head.MovedTo == "" || head.LastSequence < disk.sequence {
			return false
		}
		visitedURLs, url = append(visitedURLs, url), head.MovedTo
	}
	return true
}
