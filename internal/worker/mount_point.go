package worker

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
)

// An empty data directory can be on a new disk, or on the system disk under a bare mount point.
// The schedulers store each worker's mount point, which tells the two apart (journal/home-machines.md).

// location is the path from a directory's mount point to the directory, without symbolic links.
type location struct {
	mountPoint string
	// directories are those below mountPoint.
	directories []string
}

// locateDirectory takes an existing directory.
func locateDirectory(directory string) (located location, err error) {
	if directory, err = filepath.Abs(directory); err == nil {
		directory, err = filepath.EvalSymlinks(directory)
	}
	for err == nil && !isMountPoint(directory) {
		located.directories, directory = append(located.directories, directory), filepath.Dir(directory)
	}
	located.mountPoint = directory
	return located, err
}

func isMountPoint(directory string) bool {
	parent := filepath.Dir(directory)
	var own, parents syscall.Stat_t
	return parent == directory || syscall.Stat(directory, &own) == nil && syscall.Stat(parent, &parents) == nil && own.Dev != parents.Dev
}

// hashPath keeps the volunteer's paths from the cluster.
func hashPath(path string) uint64 {
	digest := sha256.Sum256([]byte(path))
	return binary.BigEndian.Uint64(digest[:])
}

// unmountedDiskError means that the data directory is under a former mount point.
type unmountedDiskError struct{ mountPoint string }

func (e unmountedDiskError) Error() string {
	return fmt.Sprintf("this worker's chunks were on a disk at %[1]s, where none is mounted: mount that disk or a new one, or pass a --data-dir outside %[1]s", e.mountPoint)
}

// acceptEmptyDirectory takes the mount point of the worker's last registration.
func (l location) acceptEmptyDirectory(previousHash uint64, config Config) error {
	for _, directory := range l.directories {
		if hashPath(directory) == previousHash {
			return unmountedDiskError{directory}
		}
	}
	config.Logger.Warn("this worker has run before, but its data directory is new, so it downloads its chunks again; stop it if its disk is only missing",
		"data_dir", config.DataDirectory, "mount_point", l.mountPoint)
	return nil
}

// waitForMount reports false if ctx ends first.
func waitForMount(ctx context.Context, mountPoint string) bool {
	for !isMountPoint(mountPoint) {
		if !ctxtime.Sleep(ctx, startRetryInterval) {
			return false
		}
	}
	return true
}

// createAndLocateDirectory precedes the opening of the store, so that a mount between the two only causes a retry.
func createAndLocateDirectory(directory string) (location, error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return location{}, err
	}
	return locateDirectory(directory)
}
