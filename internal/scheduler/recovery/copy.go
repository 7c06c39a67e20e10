package recovery

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/internal/scheduler/archive"
	"github.com/fathom-archive/chunksched/internal/scheduler/archiver"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// This file tells the cluster that owns an archive from a copy of it. A copy takes a new
// cluster ID, which keeps it from its source's archive, backups and nodes.

const copyAdvice = "a copy of a cluster needs its own --archive, and 'chunksched recover --as-copy'"

var errOwnerIsRunning = errors.New("the archive's cluster is running")

func hasArchivedAddresses(head *archive.Head, addresses map[string]string) bool {
	knownCount := 0
	for name, address := range addresses {
		if head.Schedulers[name] == address {
			knownCount++
		}
	}
	return 2*knownCount > len(head.Schedulers)
}

// checkAddresses keeps a copy of the cluster from fencing the original, and replaced schedulers from fencing their successors.
func checkAddresses(head *archive.Head, recovery *consensus.Recovery) error {
	if hasArchivedAddresses(head, recovery.Addresses) || recovery.IsAuthorized || recovery.IsCopy() {
		return nil
	}
	return fmt.Errorf("the archive belongs to the schedulers %v, and these are %v: if those are lost, run 'chunksched recover'; %s",
		head.Schedulers, recovery.Addresses, copyAdvice)
}

// isAtOtherURL reports whether found is not where its cluster wrote it, or was moving it to.
func (m *Manager) isAtOtherURL(found *archive.Archive, head *archive.Head, archived *catalog.Catalog) bool {
	if archived.ArchiveURL() == "" || archived.ArchiveURL() == head.MovedFrom || archived.ArchiveURL() == found.URL() {
		return false
	}
	source, err := m.archiveLocator.OpenURL(archived.ArchiveURL())
	return err != nil || source.URL() != found.URL()
}

// checkArchiveIsConfigured is for an archive whose head has the addresses of other schedulers.
func (m *Manager) checkArchiveIsConfigured(ctx context.Context, found *archive.Archive, head *archive.Head) error {
	if m.GetArchiveURL() == "" {
		// The configuration has selected found, which may be the former location of a moved origin.
		return nil
	}
	if configured, err := m.archiveLocator.Find(ctx, ""); err != nil || configured.URL() != found.URL() {
		return fmt.Errorf("only the data directory names the archive %s, which belongs to the schedulers %v: if those are lost or have moved here, give that store to --archive; %s",
			found.URL(), head.Schedulers, copyAdvice)
	}
	return nil
}

// checkOwnership fails on evidence that the schedulers at addresses must not continue the cluster of found. No authorization overrides it.
func (m *Manager) checkOwnership(ctx context.Context, found *archive.Archive, head *archive.Head, archived *catalog.Catalog, addresses map[string]string) error {
	if !hasArchivedAddresses(head, addresses) {
		if err := m.checkArchiveIsConfigured(ctx, found, head); err != nil && !m.isUnmovedArchive(ctx, found, head) {
			return err
		}
		if err := m.checkOwnersHaveStopped(ctx, head, addresses); err != nil {
			return err
		}
		if err := m.checkFormerLocations(ctx, found, head, archived); err != nil {
			return err
		}
	}
	if !m.isAtOtherURL(found, head, archived) {
		return nil
	}
	// Only archiveCopiedDisk writes no addresses. Without them, checkOwnersHaveStopped cannot detect a running source.
	if len(head.Schedulers) == 0 {
		return fmt.Errorf("the archive %s is from an interrupted 'chunksched recover --as-copy': repeat that command, or to continue the cluster of %s, give that store to --archive",
			found.URL(), archived.ArchiveURL())
	}
	// The source may be lost, which is what a replica of an archive is for.
	if source, err := m.archiveLocator.OpenURL(archived.ArchiveURL()); err == nil {
		if newest, err := source.ReadHead(ctx); err == nil && newest.ClusterId == head.ClusterId && (newest.Epoch > head.Epoch || newest.LastSequence > head.LastSequence) {
			return fmt.Errorf("the archive %s ends at sequence %d, and is a copy of %s, which ends at %d: give that store to --archive; %s",
				found.URL(), head.LastSequence, source.URL(), newest.LastSequence, copyAdvice)
		}
	}
	return nil
}

// checkOwnersHaveStopped fails if a scheduler is ready at an archived address that is not in addresses.
// A member of this recovery is not ready, under whichever address.
func (m *Manager) checkOwnersHaveStopped(ctx context.Context, head *archive.Head, addresses map[string]string) error {
	ctx, cancel := context.WithTimeout(ctx, m.process.GetTimeout())
	defer cancel()
	probes, ctx := errgroup.WithContext(ctx)
	for name, address := range head.Schedulers {
		probes.Go(func() error {
			if address == addresses[name] {
				return nil
			}
			if _, isReady := m.probeReadiness(ctx, name, address); !isReady {
				return nil
			}
			return fmt.Errorf("%w: %s is ready at %s; stop its schedulers if these replace them; %s", errOwnerIsRunning, name, address, copyAdvice)
		})
	}
	return probes.Wait()
}

func (m *Manager) probeReadiness(ctx context.Context, name, address string) (header http.Header, isReady bool) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+"/readyz", nil)
	if err != nil {
		return nil, false
	}
	response, err := m.peers.NewTransport(ctx, name).RoundTrip(request)
	if err != nil {
		return nil, false
	}
	defer response.Body.Close()
	return response.Header, response.StatusCode == http.StatusOK
}

// selectCopyTarget returns the configured store, if a copy of the cluster of found may write to it. That is found, or an empty one.
func (m *Manager) selectCopyTarget(ctx context.Context, found *archive.Archive, head *archive.Head, archived *catalog.Catalog) (*archive.Archive, error) {
	target, err := m.archiveLocator.SelectTarget(ctx, "")
	if err != nil {
		return nil, err
	}
	if target.URL() == found.URL() && m.isCopiedArchive(ctx, found, head, archived) {
		return target, nil
	}
	if _, err = target.ReadHead(ctx); errors.Is(err, archive.ErrNotFound) {
		return target, nil
	} else if err != nil {
		return nil, err
	}
	return nil, fmt.Errorf("%s is the archive of the copy's source: %s", target.URL(), copyAdvice)
}

// isCopiedArchive reports whether found is not the source's store, under any URL. A copy need not reach its source.
func (m *Manager) isCopiedArchive(ctx context.Context, found *archive.Archive, head *archive.Head, archived *catalog.Catalog) bool {
	recordedURL := archived.ArchiveURL()
	if recordedURL == "" || recordedURL == head.MovedFrom || recordedURL == found.URL() {
		return false
	}
	isSame, err := found.WasRecordedAs(ctx, recordedURL)
	// With --origin OLD=NEW, found may be the source's store under a new address, unless OLD answers as another one.
	if !m.isAtOtherURL(found, head, archived) && (err != nil || hasArchivedAddresses(head, m.process.GetSchedulerAddresses())) {
		return false
	}
	return !isSame
}

// archiveCopiedDisk writes this disk's catalog to the configured store, if that is empty, so that a copy needs no access to its source's.
func (m *Manager) archiveCopiedDisk(ctx context.Context, caller pki.Identity) error {
	target, err := m.archiveLocator.SelectTarget(ctx, "")
	if err != nil {
		return err
	}
	if _, err := target.ReadHead(ctx); !errors.Is(err, archive.ErrNotFound) {
		return err
	}
	return m.process.Node.Recover(ctx, func(ctx context.Context, recovery *consensus.Recovery) error {
		if !recovery.HasNewestLog {
			return fmt.Errorf("the data directory of %s is older than another scheduler's, which must get this call", m.process.Name)
		}
		state, unusableReason := replayDisk(recovery)
		if unusableReason != nil || state.Catalog().ArchiveURL() == target.URL() {
			return nil //nolint:nilerr // The archive that the disk names remains as the input.
		}
		if state.IsRevoked(caller.Name) {
			return connect.Errorf(connect.CodePermissionDenied, "%s %v", caller, pki.ErrRevoked)
		}
		// Without addresses, no recovery continues this archive unless an administrator asks for it.
		return writeCopiedArchive(ctx, target, state.Catalog(), m.process.Node.GetSealedHistoryID(), nil)
	})
}

// writeCopiedArchive takes ownership of source.
func writeCopiedArchive(ctx context.Context, target *archive.Archive, source *catalog.Catalog, historyID string, schedulers map[string]string) error {
	state := archive.State{
		ClusterID: source.ClusterID(), Epoch: source.Epoch(), History: historyID, Schedulers: schedulers, ArchivedSequence: source.Sequence(), Records: archiver.Records{},
	}
	return target.NewWriter().Adopt(ctx, state, driver.NewDetachedCheckpoint(placement.NewFromCatalog(source)))
}

// sealAsCopy takes ownership of archived. It only reads found, unless that is the configured store.
func (m *Manager) sealAsCopy(ctx context.Context, recovery *consensus.Recovery, found *archive.Archive, head *archive.Head, archived *catalog.Catalog) error {
	target, err := m.selectCopyTarget(ctx, found, head, archived)
	if err != nil {
		return err
	}
	if target.URL() != found.URL() {
		// The next attempt finds that copy of the archive, and seals it.
		return writeCopiedArchive(ctx, target, archived, head.History, head.Schedulers)
	}
	archived.BecomeCopy(recovery.CopyID)
	_, err = m.fillArchive(ctx, recovery, target, head, archived, nil)
	return err
}

// findUploadsOfCopy returns a reason to refuse a backup that a copy with this cluster's ID has made, if restored has that copy's uploads.
func (c *restoreCall) findUploadsOfCopy(restored []catalog.Version) []string {
	view := c.driver.Lock()
	defer view.Unlock()
	if !view.Catalog().IsOfOtherBranch(c.rollback.Backup) {
		return nil
	}
	for _, version := range restored {
		if catalog.HasUploadName(version.URL()) && !view.Catalog().IsKnownUpload(version.URL()) {
			return []string{fmt.Sprintf("the backup is of a copy of this cluster, whose `origin gc` can delete the object %s", version.URL())}
		}
	}
	return nil
}
