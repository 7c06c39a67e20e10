// Package chunkstore manages a worker's directory of chunk versions.
//
//	store.json                   format version and cluster ID
//	store.lock                   excludes a second process
//	metadata/<version>.<sha256>  a complete copy: its size, block checksums and key index
//	chunks/<sha256>              the bytes of all such copies, or a symbolic link to an adopted file
//	trees/<sha256>               their Merkle tree, which is built if it is missing
//	partial/<version>            the bytes of an unfinished download
//	resume/<version>             how many leading bytes of the partial file are durable
//
// A name appears in metadata/ only after its contents and the chunk are durable,
// and disappears before the chunk does. So after any power loss, every copy
// in metadata/ is complete.
//
// All methods are safe for concurrent use, except that the caller serializes
// OpenDownload, Commit, DeletePartial, BuildCopy, ShareCopy and Adopt for any one version.
package chunkstore

import (
	"cmp"
	"container/list"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/gofrs/flock"
	"golang.org/x/sync/semaphore"

	"github.com/fathom-archive/chunksched/internal/base/fsync"
)

const (
	formatVersion = 2

	manifestName      = "store.json"
	lockName          = "store.lock"
	chunksDirectory   = "chunks"
	metadataDirectory = "metadata"
	partialDirectory  = "partial"
	resumeDirectory   = "resume"
	treesDirectory    = "trees"

	directoryMode = 0o755
	fileMode      = 0o644
)

var subdirectories = []string{partialDirectory, resumeDirectory, treesDirectory, metadataDirectory, chunksDirectory}

// Errors to test with errors.Is. Any other error is a failure of the disk.
var (
	ErrLocked        = errors.New("the directory is in use by another process")
	ErrOtherCluster  = errors.New("the directory belongs to another cluster")
	ErrNotHeld       = errors.New("no complete copy")
	ErrAlreadyHeld   = errors.New("a complete copy exists")
	ErrCorrupt       = errors.New("corrupt copy")
	ErrNoSpace       = errors.New("the disk is full")
	ErrInvalidObject = errors.New("invalid object")
)

// Copy describes a complete copy.
type Copy struct {
	Version uint64
	Size    int64
}

type manifest struct {
	Format    int    `json:"format"`
	ClusterID string `json:"cluster_id"`
}

// Store is an open worker directory.
type Store struct {
	flushRate atomic.Int64
	// allowance is the number of bytes that checkWriteSpace passes before its next measurement.
	allowance atomic.Int64
	directory string
	lock      *flock.Flock
	// discarded and blockSize are constant after Open.
	blockSize  uint32
	discarded  []error
	operations operationTracker
	// hasDiskFailed is the last result of MonitorDisk.
	hasDiskFailed atomic.Bool
	maxIdleCount  int
	treeBuildSlot *semaphore.Weighted

	manifestMutex sync.Mutex
	clusterID     string

	// mutex guards the fields below and every entry. No file operation runs under it.
	mutex   sync.Mutex
	entries map[uint64]*entry
	// contents is indexed by file name.
	contents map[string]*content
	// idle lists the unpinned entries with an open file, most recently used first.
	idle      list.List
	idleBytes int
	closed    bool
}

// Open locks directory, creating it if necessary, and takes its inventory.
func Open(directory string) (*Store, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(directory, directoryMode); err != nil {
		return nil, classifyError(err)
	}
	store := &Store{
		directory: directory, lock: flock.New(filepath.Join(directory, lockName)),
		entries: map[uint64]*entry{}, contents: map[string]*content{}, treeBuildSlot: semaphore.NewWeighted(1), maxIdleCount: getMaxIdleCount(),
	}
	locked, err := store.lock.TryLock()
	if err == nil && !locked {
		err = ErrLocked
	}
	if err == nil {
		err = store.loadManifest()
	}
	if err == nil {
		err = store.loadInventory()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open data directory %s: %w", directory, classifyError(err)), store.lock.Close())
	}
	store.blockSize = store.measureBlockSize()
	return store, nil
}

// Close releases the directory. Pins stay readable until they are released.
func (s *Store) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.closed = true
	s.evictIdleFiles()
	return s.lock.Close()
}

func (s *Store) loadManifest() error {
	data, err := os.ReadFile(filepath.Join(s.directory, manifestName))
	if errors.Is(err, fs.ErrNotExist) {
		// The inventory would delete files that it has no metadata for.
		for _, name := range subdirectories {
			if files, _ := os.ReadDir(filepath.Join(s.directory, name)); len(files) > 0 {
				return fmt.Errorf("%s/ has files but %s is missing: use an empty directory, and --adopt to reuse chunk files", name, manifestName)
			}
		}
		return errors.Join(s.writeManifest(""), fsync.SyncPath(filepath.Dir(s.directory)))
	}
	if err != nil {
		return err
	}
	var stored manifest
	if err := DecodeJSON(data, &stored); err != nil {
		return fmt.Errorf("parse %s: %w", manifestName, err)
	}
	if stored.Format < 1 || stored.Format > formatVersion {
		return fmt.Errorf("%s has format %d, and this release reads formats 1 to %d", manifestName, stored.Format, formatVersion)
	}
	s.clusterID = stored.ClusterID
	if stored.Format < formatVersion {
		// This only makes an earlier release refuse the directory, so a full disk can postpone it.
		if err := s.writeManifest(s.clusterID); !IsNoSpace(err) {
			return err
		}
	}
	return nil
}

func (s *Store) writeManifest(clusterID string) error {
	data, err := EncodeJSON(manifest{Format: formatVersion, ClusterID: clusterID})
	if err != nil {
		return err
	}
	return s.TrackOperation(func() error { return fsync.WriteFile(filepath.Join(s.directory, manifestName), data, fileMode) })
}

// ClusterID returns the stored cluster ID, which is empty in a new directory.
func (s *Store) ClusterID() string {
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	return s.clusterID
}

// SetClusterID durably binds the directory to a cluster. Version IDs have a
// meaning in one cluster only, so a second ID gives ErrOtherCluster if the directory has a copy.
func (s *Store) SetClusterID(clusterID string) error {
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	if s.clusterID == clusterID {
		return nil
	}
	if s.clusterID != "" && len(s.ListCopies()) > 0 {
		return fmt.Errorf("%w: %s has cluster ID %s, not %s", ErrOtherCluster, s.directory, s.clusterID, clusterID)
	}
	if err := s.writeManifest(clusterID); err != nil {
		return classifyError(err)
	}
	s.clusterID = clusterID
	return nil
}

// ListCopies returns the complete copies, by ascending version. It includes
// those that are corrupt, unreadable or being deleted, which still occupy the disk.
func (s *Store) ListCopies() []Copy {
	s.mutex.Lock()
	copies := make([]Copy, 0, len(s.entries))
	for _, entry := range s.entries {
		copies = append(copies, entry.Copy)
	}
	s.mutex.Unlock()
	slices.SortFunc(copies, func(a, b Copy) int { return cmp.Compare(a.Version, b.Version) })
	return copies
}

// HasCopy reports whether ListCopies would include version.
func (s *Store) HasCopy(version uint64) bool { return s.getEntry(version) != nil }

func (s *Store) getEntry(version uint64) *entry {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.entries[version]
}

// GetSHA256 returns the hash that a copy was verified against, in hexadecimal, or
// "" if there is no copy.
func (s *Store) GetSHA256(version uint64) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if entry := s.entries[version]; entry != nil {
		return hex.EncodeToString(entry.sha256[:])
	}
	return ""
}

// GetBlockSize returns the allocation unit of the directory's file system, in bytes.
func (s *Store) GetBlockSize() uint32 { return s.blockSize }

func (s *Store) measureBlockSize() uint32 {
	// Small files can be inlined or compressed, but their inodes and directory entries need space too.
	const minBlockSize, maxBlockSize, bytesPerStatBlock = 4 << 10, 1 << 20, 512
	// Network file systems and ZFS report a transfer size to statfs, so this measures a small file.
	var status syscall.Stat_t
	if syscall.Stat(filepath.Join(s.directory, manifestName), &status) != nil {
		return minBlockSize
	}
	return uint32(min(max(status.Blocks*bytesPerStatBlock, minBlockSize), maxBlockSize))
}

func (s *Store) getPath(subdirectory string, version uint64) string {
	return filepath.Join(s.directory, subdirectory, strconv.FormatUint(version, 10))
}

// getMetadataPath takes an empty sha256 for the name in format 1.
func (s *Store) getMetadataPath(version uint64, sha256 string) string {
	return strings.TrimSuffix(s.getPath(metadataDirectory, version)+"."+sha256, ".")
}

func (s *Store) syncDirectory(subdirectory string) error {
	return fsync.SyncPath(filepath.Join(s.directory, subdirectory))
}

// writeSynced makes the contents of the file durable, but not its name.
func writeSynced(path string, contents []byte) error {
	if err := os.WriteFile(path, contents, fileMode); err != nil {
		return err
	}
	return fsync.SyncPath(path)
}

func (s *Store) removeDurably(path string) error {
	return s.TrackOperation(func() error {
		// A missing directory is an error, because it can return with the file, as after an unmount.
		directory, err := os.OpenRoot(filepath.Dir(path))
		if err != nil {
			return err
		}
		defer directory.Close()
		if err := ignoreNotExist(directory.Remove(filepath.Base(path))); err != nil {
			return fmt.Errorf("delete %s: %w", path, err)
		}
		return fsync.SyncPath(filepath.Dir(path))
	})
}

func removeIfExists(path string) error { return ignoreNotExist(os.Remove(path)) }

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// IsNoSpace reports whether err means a full disk, or an exceeded quota or file size limit.
func IsNoSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG)
}

// classifyError makes such an error match ErrNoSpace.
func classifyError(err error) error {
	if IsNoSpace(err) {
		return fmt.Errorf("%w: %w", ErrNoSpace, err)
	}
	return err
}
