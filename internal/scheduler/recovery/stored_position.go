package recovery

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/base/fsync"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
)

// This file keeps a position beside the credentials, which outlive a data directory. It stops a recovery from a
// rolled-back archive although every disk was lost, and no node runs. It never permits one, because a copy can be old.

const (
	positionFileName = "position"
	positionFormat   = "%q %x\n"
	// positionInterval is the least time between two writes.
	positionInterval = time.Second
)

// StorePosition follows the state until ctx ends. A recovery keeps the file's position until it covers that.
func (m *Manager) StorePosition(ctx context.Context) {
	path := filepath.Join(m.credentialsDirectory, positionFileName)
	stored, _ := os.ReadFile(path) // A missing or damaged file is replaced.
	for delay := time.Duration(0); ctxtime.Sleep(ctx, delay); {
		content := m.findNextPosition(stored)
		if delay = archiveReferenceInterval; content == nil || string(content) == string(stored) {
			continue
		}
		delay = positionInterval
		if fsync.TryOverwrite(path, stored, content) || fsync.WriteFile(path, content, 0o600) == nil {
			stored = content
		} else {
			delay = formerClusterRetryDelay
		}
	}
}

// findNextPosition returns the content that may replace stored, or nil.
func (m *Manager) findNextPosition(stored []byte) (content []byte) {
	var clusterID string
	var encoded []byte
	_, _ = fmt.Sscanf(string(stored), positionFormat, &clusterID, &encoded) // The rest is not authentic.
	m.driver.RunEvent(func(view driver.View) {
		position, isAuthentic := view.Core.DecodePosition(clusterID, encoded)
		isOwnCluster := clusterID == view.State.ClusterID()
		isReplaceable := isOwnCluster || view.Core.IsEstablished()
		if isAuthentic && (!isOwnCluster || view.State.IsRestoring()) {
			isCovered := view.Core.PresentPosition(clusterID, position, view.Now)
			isReplaceable = isReplaceable && (isCovered || !isOwnCluster)
		}
		if isReplaceable && m.process.Node.IsReady() {
			content = fmt.Appendf(nil, positionFormat, view.State.ClusterID(), view.Core.GetSignedPosition())
		}
	})
	return content
}
