package recovery

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/base/fsync"
)

// This file records the cluster beside the credentials, which outlive a data directory. Empty
// schedulers with a wrong --archive then know that theirs is not a new cluster, although no node runs.

const (
	formerClusterFileName = "cluster-id"
	// formerClusterRetryDelay spaces the writes to a directory that is read-only.
	formerClusterRetryDelay = time.Minute
)

// ReadFormerClusterID returns schedulercore.Config.FormerClusterID.
func ReadFormerClusterID(credentialsDirectory string) (string, error) {
	content, err := os.ReadFile(filepath.Join(credentialsDirectory, formerClusterFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", fmt.Errorf("read the ID of the credentials' cluster: %w", err)
	}
	return strings.TrimSpace(string(content)), nil
}

// StoreFormerClusterID returns once this cluster's ID is stored, or ctx ends. Only a restart changes that ID.
func (m *Manager) StoreFormerClusterID(ctx context.Context) {
	stored, _ := ReadFormerClusterID(m.credentialsDirectory) // An unreadable file is replaced.
	for ctx.Err() == nil {
		view := m.driver.Lock()
		clusterID, progress := view.State.ClusterID(), view.WatchProgress()
		isDue := view.Core.IsEstablished()
		view.Unlock()
		switch {
		case !isDue:
			select {
			case <-progress:
			case <-time.After(archiveReferenceInterval):
			case <-ctx.Done():
			}
		case stored == clusterID || fsync.WriteFile(filepath.Join(m.credentialsDirectory, formerClusterFileName), []byte(clusterID+"\n"), 0o600) == nil:
			return
		default:
			ctxtime.Sleep(ctx, formerClusterRetryDelay)
		}
	}
}
