package origin

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"syscall"
)

const (
	// reserveFileName is in a file origin's data directory.
	reserveFileName = "archive-reserve"
	reserveBytes    = 4 << 20
	// reserveMarginBytes covers an object's directory entry and last block.
	reserveMarginBytes = 64 << 10
)

// reservedStore is a file origin's ArchiveStore. It keeps disk space from uploads and other programs,
// because `origin gc` deletes nothing until the archive has its record.
type reservedStore struct {
	ArchiveStore
	reservePath string
	mutex       sync.Mutex
}

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// Create shrinks the reserve for as long as the disk is full.
func (s *reservedStore) Create(ctx context.Context, key string, content []byte) error {
	for {
		if err := s.ArchiveStore.Create(ctx, key, content); !isDiskFull(err) || !s.releaseReserve(int64(len(content))) {
			return err
		}
	}
}

// releaseReserve reports whether it has freed space for an object of objectSize bytes.
func (s *reservedStore) releaseReserve(objectSize int64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	info, err := os.Stat(s.reservePath)
	return err == nil && info.Size() > objectSize && os.Truncate(s.reservePath, max(info.Size()-objectSize-reserveMarginBytes, 0)) == nil
}

// fillReserve precedes each upload. It fails only if the disk is full.
func (s *reservedStore) fillReserve() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	file, err := os.OpenFile(s.reservePath, os.O_WRONLY|os.O_CREATE, 0o600)
	if err == nil {
		defer file.Close()
		var size int64
		if size, err = file.Seek(0, io.SeekEnd); err == nil {
			// A file system can compress zeros.
			_, err = io.CopyN(file, rand.Reader, max(reserveBytes-size, 0))
		}
	}
	if isDiskFull(err) {
		return fmt.Errorf("the disk is full, so run `chunksched origin gc` or enlarge it: %w", err)
	}
	return nil
}
