package chunkstore

import (
	"errors"
	"fmt"
	"math"
	"syscall"

	"github.com/fathom-archive/chunksched/internal/base/diskspace"
)

// This file keeps the store from filling its file system (journal/home-machines.md).

const (
	// The reserve is 1/reserveDivisor of the file system's bytes and of its inodes, up to these limits.
	reserveDivisor   = 20
	maxReserveBytes  = 2e9
	maxReserveInodes = 20_000
	// measurementsPerReserve is the number of measurements while ReserveBytes are written.
	measurementsPerReserve = 16
)

// Space is one measurement of the store's file system.
type Space struct {
	// AvailableBytes may be written before only the reserve is free. It is negative if less is free.
	AvailableBytes int64
	ReserveBytes   int64
	// LacksInodes means that only the reserve of inodes is free. AvailableBytes is then at most zero.
	LacksInodes bool
}

// UnlimitedSpace stands for a file system that reports no size, as some FUSE and network ones do.
var UnlimitedSpace = Space{AvailableBytes: math.MaxInt64 / 2, ReserveBytes: maxReserveBytes}

// MeasureSpace fails like any other file operation.
func (s *Store) MeasureSpace() (Space, error) {
	var status syscall.Statfs_t
	err := s.TrackOperation(func() error {
		if err := syscall.Statfs(s.directory, &status); !errors.Is(err, errors.ErrUnsupported) {
			return err
		}
		return nil
	})
	if err != nil {
		return Space{}, fmt.Errorf("measure the free space of %s: %w", s.directory, err)
	}
	return computeSpace(&status), nil
}

func computeSpace(status *syscall.Statfs_t) Space {
	blockSize := diskspace.GetFragmentSize(status)
	if status.Blocks == 0 || blockSize <= 0 || status.Bavail > uint64(UnlimitedSpace.AvailableBytes/blockSize) {
		return UnlimitedSpace
	}
	reserveBytes := int64(min(status.Blocks/reserveDivisor, uint64(maxReserveBytes/blockSize))) * blockSize
	space := Space{AvailableBytes: int64(status.Bavail)*blockSize - reserveBytes, ReserveBytes: reserveBytes}
	// A file system without a table of inodes reports a total of zero.
	if status.Ffree < min(status.Files/reserveDivisor, maxReserveInodes) {
		space.AvailableBytes, space.LacksInodes = min(space.AvailableBytes, 0), true
	}
	return space
}

// checkWriteSpace refuses a write into the second half of the reserve. The worker's capacity protects
// the first half, but another program can take the space of a download that has started.
func (s *Store) checkWriteSpace(byteCount int) error {
	if s.allowance.Add(-int64(byteCount)) >= 0 {
		return nil
	}
	space, err := s.MeasureSpace()
	if err != nil {
		return err
	}
	remainingBytes := space.AvailableBytes + space.ReserveBytes/2 - int64(byteCount)
	if remainingBytes < 0 {
		return fmt.Errorf("the last %d bytes of the file system are kept free: %w", space.ReserveBytes/2, syscall.ENOSPC)
	}
	s.allowance.Store(min(remainingBytes, space.ReserveBytes/measurementsPerReserve))
	return nil
}
