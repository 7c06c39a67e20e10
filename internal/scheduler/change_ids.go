package scheduler

import (
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// firstClusterFile is in the credentials' directory, which may outlast the data directory.
	firstClusterFile = "first-cluster-id"
	// maxSetupTime is the age of the CA up to which a cluster without other evidence counts as its first.
	maxSetupTime = time.Hour
)

// changeIDBase keeps schedulers that have lost all disks from issuing the lost cluster's change IDs
// again. They have no record of those, so a cluster that may not be its CA's first starts from the clock.
type changeIDBase struct {
	credentialsDirectory string
	caCreatedAt          time.Time
	observation          sync.Once
	hasPredecessor       atomic.Bool
}

// observeCluster heeds only its first call.
func (b *changeIDBase) observeCluster(clusterID string) {
	b.observation.Do(func() {
		path := filepath.Join(b.credentialsDirectory, firstClusterFile)
		if first, _ := os.ReadFile(path); len(first) > 0 {
			b.hasPredecessor.Store(string(first) != clusterID)
		} else {
			_ = os.WriteFile(path, []byte(clusterID), 0o600) // The directory may be read-only.
		}
	})
}

// getOffset returns pb.Call.ChangeIdOffset. No cluster averages a change in each millisecond.
func (b *changeIDBase) getOffset() uint64 {
	if age := time.Since(b.caCreatedAt).Abs(); age > maxSetupTime || b.hasPredecessor.Load() {
		return uint64(age.Milliseconds())
	}
	return 0
}
