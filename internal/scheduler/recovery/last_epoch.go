package recovery

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/base/fsync"
)

// This file records the highest epoch beside the credentials. The next seal exceeds it, although the archive and the data directories were lost.

const (
	lastEpochFileName = "last-epoch"
	lastEpochFormat   = "%q %d\n"
)

// readLastEpoch returns zero if the file is missing, unreadable or another cluster's.
func (m *Manager) readLastEpoch(clusterID string) (epoch uint64) {
	var storedID string
	content, _ := os.ReadFile(filepath.Join(m.credentialsDirectory, lastEpochFileName))
	if _, err := fmt.Sscanf(string(content), lastEpochFormat, &storedID, &epoch); err != nil || storedID != clusterID {
		return 0
	}
	return epoch
}

func (m *Manager) writeLastEpoch(clusterID string, epoch uint64) error {
	if epoch <= m.readLastEpoch(clusterID) {
		return nil
	}
	return fsync.WriteFile(filepath.Join(m.credentialsDirectory, lastEpochFileName), fmt.Appendf(nil, lastEpochFormat, clusterID, epoch), 0o600)
}

// StoreLastEpoch returns once the epoch of a cluster in use is stored, or ctx ends. Only a restart changes the epoch.
func (m *Manager) StoreLastEpoch(ctx context.Context) {
	for delay := archiveReferenceInterval; ctxtime.Sleep(ctx, delay); {
		view := m.driver.Lock()
		clusterID, epoch, isInUse := view.State.ClusterID(), view.Catalog().Epoch(), view.Core.IsInUse()
		view.Unlock()
		if !isInUse || !m.process.Node.IsReady() {
			continue
		}
		if m.writeLastEpoch(clusterID, epoch) == nil {
			return
		}
		delay = formerClusterRetryDelay
	}
}
