package recovery

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/base/fsync"
	"github.com/fathom-archive/chunksched/internal/scheduler/archive"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
)

// This file finds the archive for a scheduler that has no state in memory.

const (
	archiveReferenceFileName = "archive.json"
	archiveReferenceInterval = 250 * time.Millisecond
)

// archiveReference is the part of the state that tells a lost or foreign archive from that of a new cluster.
type archiveReference struct {
	URL       string `json:"url"`
	ClusterID string `json:"cluster_id"`
}

// readArchiveReference returns the zero value if this disk has never known an archive.
func (m *Manager) readArchiveReference() (reference archiveReference, err error) {
	path := filepath.Join(m.dataDirectory, archiveReferenceFileName)
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, &reference)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return reference, fmt.Errorf("read %s: %w; if it is damaged, delete it", path, err)
	}
	m.reference.CompareAndSwap(nil, new(reference))
	return reference, nil
}

// GetArchiveURL implements consensus.Config.GetArchiveURL.
func (m *Manager) GetArchiveURL() string {
	if reference := m.reference.Load(); reference != nil {
		return reference.URL
	}
	return ""
}

// StoreArchiveReference follows the state until ctx ends.
func (m *Manager) StoreArchiveReference(ctx context.Context) {
	stored, _ := m.readArchiveReference() // A damaged file is replaced.
	for ctxtime.Sleep(ctx, archiveReferenceInterval) {
		view := m.driver.Lock()
		current := archiveReference{view.Catalog().ArchiveURL(), view.State.ClusterID()}
		view.Unlock()
		if current == stored || current.URL == "" || !m.process.Node.IsReady() {
			continue
		}
		// Package consensus reports a failed disk, and the write is repeated.
		if content, err := json.Marshal(current); err == nil && fsync.WriteFile(filepath.Join(m.dataDirectory, archiveReferenceFileName), content, 0o600) == nil {
			stored = current
			m.reference.Store(&current)
		}
	}
}

// findArchive prefers the configured archive to the one that this disk knows. It returns
// archive.ErrNotFound only if there is neither.
func (m *Manager) findArchive(ctx context.Context) (found *archive.Archive, head *archive.Head, err error) {
	reference, err := m.readArchiveReference()
	if err != nil {
		return nil, nil, err
	}
	isMissing := func(find func(context.Context, string) (*archive.Archive, error)) bool {
		if found, err = find(ctx, reference.URL); err == nil {
			if head, err = found.ReadHead(ctx); err == nil || errors.Is(err, archive.ErrNotFound) {
				if former, formerHead, failure := m.findUnmovedArchive(ctx, found, head, reference.URL); former != nil || failure != nil {
					found, head, err = former, formerHead, failure
				}
			}
		}
		return errors.Is(err, archive.ErrNotFound) || errors.Is(err, archive.ErrUnusable)
	}
	switch {
	case !isMissing(m.archiveLocator.FindConfigured) && !archive.MayHaveMovedTo(err, reference.URL):
	case reference.URL == "":
		// An unusable store, such as a proxy that answers instead of the origin, does not prove that no archive exists.
		return nil, nil, err
	case isMissing(m.archiveLocator.Find):
		return nil, nil, fmt.Errorf("archive %s is missing (%s)", reference.URL, err.Error())
	}
	if err == nil && reference.URL != "" && reference.ClusterID != head.ClusterId && !m.hasReplacedOwnCluster(head, reference.ClusterID) {
		err = fmt.Errorf("%w: %s has the cluster ID %s, and the data directory %s: correct --archive, or empty the data directory to continue the archive's cluster",
			archive.ErrForeign, found.URL(), head.ClusterId, reference.ClusterID)
	}
	return found, head, err
}

// hasReplacedOwnCluster reports whether a fill or a copy on these schedulers has replaced clusterID. A copy's source has that ID too, at other addresses.
func (m *Manager) hasReplacedOwnCluster(head *archive.Head, clusterID string) bool {
	return clusterID == decodeSealPayload(head).ReplacedClusterID && m.hasOwnAddresses(head)
}

// hasOwnAddresses reports whether head has the address of this scheduler, or those of both others.
func (m *Manager) hasOwnAddresses(head *archive.Head) bool {
	addresses := m.getSchedulerAddresses()
	return head.Schedulers[m.process.Name] == addresses[m.process.Name] || hasArchivedAddresses(head, addresses)
}

// getSchedulerAddresses may be called while the node starts.
func (m *Manager) getSchedulerAddresses() map[string]string {
	// The mutex orders this read after the start of the node.
	view := m.driver.Lock()
	defer view.Unlock()
	return m.process.GetSchedulerAddresses()
}

func decodeSealPayload(head *archive.Head) (payload sealPayload) {
	_ = json.Unmarshal(head.SealPayload, &payload) // It is signed, and empty before the first seal.
	return payload
}

// ReadSeal implements consensus.Config.ReadSeal.
func (m *Manager) ReadSeal(ctx context.Context) (*consensus.Seal, error) {
	found, head, err := m.findArchive(ctx)
	if errors.Is(err, archive.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return &consensus.Seal{HistoryID: head.History, FounderIDs: decodeSealPayload(head).FounderIDs, URL: found.URL(), HeadID: hex.EncodeToString(head.Hash[:])}, nil
}
