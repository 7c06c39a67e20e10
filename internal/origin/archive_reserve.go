package origin

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
)

const (
	// reserveFileName is in a file origin's data directory.
	reserveFileName = "archive-reserve"
	// reserveBytes is the smallest reserve. It grows by reserveFactor times the size of the archives, up to the headroom.
	reserveBytes = 4 << 20
	// reserveFactor covers the checkpoints of two recoveries, since a catalog is about as large as its records.
	reserveFactor = 2
	// reserveCheckBytes is what is written or deleted between two measurements of the archives.
	reserveCheckBytes = 1 << 20
	// blockBytes is the space that a small object takes.
	blockBytes = 4 << 10
	// reserveMarginBytes covers an object's directory entry and last block.
	reserveMarginBytes = 64 << 10
)

// reservedStore is a file origin's ArchiveStore. It keeps disk space from uploads and other programs,
// because `origin gc` deletes nothing until the archive has its record.
type reservedStore struct {
	ArchiveStore
	// root is the directory of ArchiveStore.
	root, reservePath string
	mutex             sync.Mutex
	// archiveBytes has the size of each archive directory that this process has changed.
	archiveBytes    map[string]int64
	unmeasuredBytes int64
}

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// Create shrinks the reserve for as long as the disk is full.
func (s *reservedStore) Create(ctx context.Context, key string, content []byte) error {
	for {
		err := s.ArchiveStore.Create(ctx, key, content)
		if err == nil {
			s.recordChange(key, int64(len(content)))
		}
		if !isDiskFull(err) || !s.releaseReserve(int64(len(content))) {
			return err
		}
	}
}

// Delete returns the space of a collection to the reserve.
func (s *reservedStore) Delete(ctx context.Context, key string) error {
	defer s.recordChange(key, 0)
	return s.ArchiveStore.Delete(ctx, key)
}

// recordChange adjusts the reserve, if that is due after a request for size bytes of key.
func (s *reservedStore) recordChange(key string, size int64) {
	prefix, _, isArchive := strings.Cut(key, ArchiveDirectory)
	if !isArchive {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	directory := filepath.Join(s.root, prefix+ArchiveDirectory)
	_, isKnown := s.archiveBytes[directory]
	if s.unmeasuredBytes += size + blockBytes; isKnown && s.unmeasuredBytes < reserveCheckBytes {
		return
	}
	if s.unmeasuredBytes = 0; s.archiveBytes == nil {
		s.archiveBytes = map[string]int64{}
	}
	s.archiveBytes[directory] = measureDirectory(directory)
	_ = s.resizeReserve() // The next upload reports a full disk.
}

// measureDirectory omits the files that it cannot inspect.
func measureDirectory(directory string) (size int64) {
	_ = filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil {
				size += max(info.Size(), blockBytes)
			}
		}
		return nil
	})
	return size
}

// releaseReserve reports whether it has freed space for an object of objectSize bytes.
func (s *reservedStore) releaseReserve(objectSize int64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	info, err := os.Stat(s.reservePath)
	_, freeBytes := measureHeadroom(filepath.Dir(s.reservePath))
	return err == nil && info.Size() > 0 && float64(info.Size())+freeBytes > float64(objectSize) && os.Truncate(s.reservePath, max(info.Size()-objectSize-reserveMarginBytes, 0)) == nil
}

// fillReserve precedes each upload. It fails only if the disk is full.
func (s *reservedStore) fillReserve() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.resizeReserve()
}

// resizeReserve requires the mutex. It shrinks no reserve before a measurement.
func (s *reservedStore) resizeReserve() error {
	var archiveBytes int64
	for _, size := range s.archiveBytes {
		archiveBytes += size
	}
	headroom, _ := measureHeadroom(filepath.Dir(s.reservePath))
	targetBytes := reserveBytes + min(reserveFactor*archiveBytes, int64(headroom))
	file, err := os.OpenFile(s.reservePath, os.O_WRONLY|os.O_CREATE, 0o600)
	if err == nil {
		defer file.Close()
		var size int64
		if size, err = file.Seek(0, io.SeekEnd); err == nil && size > targetBytes && len(s.archiveBytes) > 0 {
			err = file.Truncate(targetBytes)
		} else if err == nil {
			// A file system can compress zeros.
			_, err = io.CopyN(file, rand.Reader, max(targetBytes-size, 0))
		}
	}
	if isDiskFull(err) {
		return fmt.Errorf("the disk is full, so run `chunksched origin gc` or enlarge it: %w", err)
	}
	return nil
}
