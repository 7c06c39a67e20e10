package worker

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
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

// missingDiskError means that the data directory is on a disk that is not mounted.
type missingDiskError struct {
	error
	isMounted func() bool
}

// acceptEmptyDirectory takes the mount point of the worker's last registration.
func (l location) acceptEmptyDirectory(previousHash uint64, config Config) error {
	for _, directory := range l.directories {
		if hashPath(directory) == previousHash {
			err := fmt.Errorf("this worker's chunks were on a disk at %[1]s, where none is mounted: mount that disk or a new one, or pass a --data-dir outside %[1]s", directory)
			return missingDiskError{err, func() bool { return isMountPoint(directory) }}
		}
	}
	config.Logger.Warn("this worker has run before, but its data directory is new, so it downloads its chunks again; stop it if its disk is only missing",
		"data_dir", config.DataDirectory, "mount_point", l.mountPoint)
	return nil
}

// waitForMount reports false if ctx ends first.
func (e missingDiskError) waitForMount(ctx context.Context) bool {
	for !e.isMounted() {
		if !ctxtime.Sleep(ctx, startRetryInterval) {
			return false
		}
	}
	return true
}

// createAndLocateDirectory precedes the opening of the store, so that a mount between the two only causes a retry.
func createAndLocateDirectory(directory string) (location, error) {
	err := os.MkdirAll(directory, 0o755)
	if failure, hasPath := errors.AsType[*fs.PathError](err); hasPath && errors.Is(err, fs.ErrExist) {
		if target, linkErr := os.Readlink(failure.Path); linkErr == nil {
			err = missingDiskError{fmt.Errorf("%s links to %s, which does not exist: mount its disk, or create it", failure.Path, target), func() bool {
				_, err := os.Stat(failure.Path)
				return err == nil
			}}
		}
	}
	if err != nil {
		return location{}, err
	}
	return locateDirectory(directory)
}
