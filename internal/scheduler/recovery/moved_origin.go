package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/archive"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
)

// This file covers the time between a scheduler's start with --origin OLD=NEW and the leader's move of the
// archive. NEW then has no archive, or a copy that may be outdated.

const (
	// hangingLocationTimeout limits the wait for a former location that has hung within hangingLocationLifetime.
	hangingLocationTimeout  = 500 * time.Millisecond
	hangingLocationLifetime = 20 * time.Second
)

// findUnmovedArchive returns the latest of found's former locations that have a later head, no pointer, and these schedulers'
// addresses, which a copy of the cluster lacks. It returns nil if there is none. head is nil if found has no archive.
// Other addresses suffice if found has no archive. A recovery then waits for an administrator.
// The error means that a location which does not answer may have the archive, so that no new cluster may start,
// and no earlier location in its chain of moves may be used.
func (m *Manager) findUnmovedArchive(ctx context.Context, found *archive.Archive, head *archive.Head, knownURL string) (latest *archive.Archive, latestHead *archive.Head, failure error) {
	failures, isEmpty := map[*archive.Archive]error{}, head == nil && knownURL == ""
	hasOwnAddresses := false
	for _, former := range m.archiveLocator.ListFormerLocations(found, head == nil) {
		if knownURL != former.URL() && (knownURL != "" || head != nil && m.hasCompletedMove(ctx, found)) {
			continue
		}
		formerHead, err := m.readFormerHead(ctx, former)
		if err != nil && !errors.Is(err, archive.ErrNotFound) && isEmpty && m.expectsFormerArchive() && !m.isMovedMirror(ctx, former, err) {
			failure = fmt.Errorf("%s has no archive, and its former location may have it (%s): repair that origin, or if it is lost, give each scheduler --archive", found.URL(), err.Error())
			failures[former] = failure
		}
		if err != nil || formerHead.MovedTo != "" || head != nil && !isLaterHead(formerHead, head) {
			continue
		}
		isOwn := hasArchivedAddresses(formerHead, m.getSchedulerAddresses())
		if !isOwn && (hasOwnAddresses || head != nil || !m.mayReplaceSchedulersOf(formerHead)) {
			continue
		}
		if latest == nil || isOwn != hasOwnAddresses || isLaterHead(formerHead, latestHead) {
			latest, latestHead, hasOwnAddresses = former, formerHead, isOwn
		}
	}
	if latest == nil {
		return nil, nil, failure
	}
	for failed, err := range failures {
		if m.archiveLocator.IsMovedThrough(latest, failed) {
			return nil, nil, err
		}
	}
	return latest, latestHead, nil
}

// expectsFormerArchive reports whether the credentials have served a cluster, and no administrator has chosen the store.
func (m *Manager) expectsFormerArchive() bool {
	clusterID, _ := ReadFormerClusterID(m.credentialsDirectory) // The start has failed if it is unreadable.
	return clusterID != "" && !m.archiveLocator.IsExplicit()
}

// isMovedMirror takes the error of a read of former's head. A mirror that has not moved prevents no new cluster either.
func (m *Manager) isMovedMirror(ctx context.Context, former *archive.Archive, err error) bool {
	return errors.Is(err, archive.ErrUnusable) && m.archiveLocator.IsMovedMirror(ctx, former)
}

// mayReplaceSchedulersOf takes the head of a former location. A copy of its cluster has an --archive of its own, or has had another cluster ID.
func (m *Manager) mayReplaceSchedulersOf(formerHead *archive.Head) bool {
	clusterID, _ := ReadFormerClusterID(m.credentialsDirectory) // The start has failed if it is unreadable.
	return !m.archiveLocator.NamesCurrentLocation() && (clusterID == "" || clusterID == formerHead.ClusterId)
}

// isUnmovedArchive reports whether found is a former location of the configured store, which these schedulers may continue.
func (m *Manager) isUnmovedArchive(ctx context.Context, found *archive.Archive, head *archive.Head) bool {
	configured, err := m.archiveLocator.Find(ctx, "")
	return err == nil && m.mayReplaceSchedulersOf(head) &&
		slices.ContainsFunc(m.archiveLocator.ListFormerLocations(configured, true), func(former *archive.Archive) bool { return former.URL() == found.URL() })
}

// checkFormerLocations is for schedulers at new addresses, for which findUnmovedArchive keeps a copy in found, although it may be outdated.
func (m *Manager) checkFormerLocations(ctx context.Context, found *archive.Archive, head *archive.Head, archived *catalog.Catalog) error {
	if archived.ArchiveURL() == found.URL() {
		return nil
	}
	for _, former := range m.archiveLocator.ListFormerLocations(found, false) {
		if formerHead, err := m.readFormerHead(ctx, former); err == nil && formerHead.MovedTo == "" && isLaterHead(formerHead, head) {
			return fmt.Errorf("the archive %s ends at sequence %d, and is a copy of %s, which ends at %d: list that origin instead of its move until the recovery has ended; %s",
				found.URL(), head.LastSequence, former.URL(), formerHead.LastSequence, copyAdvice)
		}
	}
	return nil
}

// formerLocation remembers whether reads of an archive's former location hang.
type formerLocation struct {
	mutex sync.Mutex
	// hungAt is the end of the last slow failure of a read that began after answeredAt.
	answeredAt, hungAt time.Time
}

func (l *formerLocation) recordRead(startedAt time.Time, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err == nil || errors.Is(err, archive.ErrNotFound) {
		l.answeredAt, l.hungAt = time.Now(), time.Time{}
	} else if startedAt.After(l.answeredAt) && time.Since(startedAt) > hangingLocationTimeout {
		l.hungAt = time.Now()
	}
}

func (l *formerLocation) isHanging() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return time.Since(l.hungAt) < hangingLocationLifetime
}

// readFormerHead reads former at each call, but waits only briefly while it hangs.
// That read continues, so that an answer at any speed restores the full wait.
func (m *Manager) readFormerHead(ctx context.Context, former *archive.Archive) (*archive.Head, error) {
	entry, _ := m.formerLocations.LoadOrStore(former.URL(), &formerLocation{})
	location, done := entry.(*formerLocation), make(chan error, 1)
	var head *archive.Head
	var timeout <-chan time.Time
	if location.isHanging() {
		timeout = time.After(hangingLocationTimeout)
	}
	go func() {
		var err error
		startedAt := time.Now()
		if head, err = former.ReadHead(ctx); ctx.Err() == nil {
			location.recordRead(startedAt, err)
		}
		done <- err
	}()
	select {
	case err := <-done:
		return head, err
	case <-timeout:
		return nil, fmt.Errorf("archive %s does not answer", former.URL())
	}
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
