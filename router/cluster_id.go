package router

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/base/fsync"
	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
)

// clusterIDFile keeps a restarted gateway from serving the empty catalog of schedulers that have lost their disks.
const clusterIDFile = "cluster-id"

const clusterIDRetryDelay = time.Second

// loadClusterID returns "" if directory is empty or stores no ID.
func loadClusterID(directory string) (string, error) {
	if directory == "" {
		return "", nil
	}
	data, err := os.ReadFile(filepath.Join(directory, clusterIDFile))
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return string(data), err
}

// storeClusterID requires the mutex, and does not wait for the disk.
func (s *subscription) storeClusterID(view gatewaycore.View) {
	if s.config.DataDirectory == "" || view.ClusterID == s.storedClusterID || view.Snapshot == nil || view.Snapshot.VersionCount() == 0 {
		return
	}
	s.storedClusterID = view.ClusterID
	s.probes.Go(func() {
		isLogged := false
		ctxtime.Poll(s.runCtx, clusterIDRetryDelay, func() bool {
			s.mutex.Lock()
			clusterID := s.storedClusterID
			s.mutex.Unlock()
			err := fsync.WriteFile(filepath.Join(s.config.DataDirectory, clusterIDFile), []byte(clusterID), 0o644)
			if err != nil && !isLogged {
				s.logger.Warn("cannot store the cluster ID; retrying", "error", err)
				isLogged = true
			}
			return err == nil
		})
	})
}
