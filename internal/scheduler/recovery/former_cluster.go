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

// StoreFormerClusterID returns once the cluster is in use and its ID is stored, or ctx ends. Only a restart changes that ID.
func (m *Manager) StoreFormerClusterID(ctx context.Context, credentialsDirectory string) {
	for delay := archiveReferenceInterval; ctxtime.Sleep(ctx, delay); {
		view := m.driver.Lock()
		clusterID, isInUse := view.State.ClusterID(), view.Core.IsInUse()
		view.Unlock()
		if !isInUse || !m.process.Node.IsReady() {
			continue
		}
		stored, _ := ReadFormerClusterID(credentialsDirectory) // An unreadable file is replaced.
		if stored == clusterID || fsync.WriteFile(filepath.Join(credentialsDirectory, formerClusterFileName), []byte(clusterID+"\n"), 0o600) == nil {
			return
		}
		delay = formerClusterRetryDelay
	}
}
