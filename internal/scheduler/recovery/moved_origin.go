package recovery

import (
	"cmp"
	"context"

	"github.com/fathom-archive/chunksched/internal/scheduler/archive"
)

// This file covers the time between a scheduler's start with --origin OLD=NEW and the leader's move of the
// archive. NEW then has no archive, or a copy that may be outdated.

// findUnmovedArchive returns the former location of found if that has a later head, no pointer, and these schedulers'
// addresses, which a copy of the cluster lacks. Otherwise it returns nil. head is nil if found has no archive.
func (m *Manager) findUnmovedArchive(ctx context.Context, found *archive.Archive, head *archive.Head, knownURL string) (*archive.Archive, *archive.Head) {
	for _, former := range m.archiveLocator.ListFormerLocations(found) {
		if knownURL != former.URL() && (knownURL != "" || head != nil && m.hasCompletedMove(ctx, found)) {
			continue
		}
		formerHead, err := former.ReadHead(ctx)
		if err != nil || formerHead.MovedTo != "" || head != nil && !isLaterHead(formerHead, head) {
			continue
		}
		// The mutex orders this read after the start of the node.
		view := m.driver.Lock()
		addresses := m.process.GetSchedulerAddresses()
		view.Unlock()
		if hasArchivedAddresses(formerHead, addresses) {
			return former, formerHead
		}
	}
	return nil, nil
}

func isLaterHead(head, other *archive.Head) bool {
	return head.ClusterId == other.ClusterId && cmp.Or(cmp.Compare(head.Epoch, other.Epoch), cmp.Compare(head.LastSequence, other.LastSequence)) > 0
}

// hasCompletedMove reports whether the catalog of found names it. The former origin, which may drop packets, then needs no request.
func (m *Manager) hasCompletedMove(ctx context.Context, found *archive.Archive) bool {
	if !m.isMoveComplete.Load() {
		archived, _, err := loadCatalog(ctx, found)
		m.isMoveComplete.Store(err == nil && archived.ArchiveURL() == found.URL())
	}
	return m.isMoveComplete.Load()
}
