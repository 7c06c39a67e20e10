package chunkstore

import (
	"cmp"
	"sync/atomic"
	"time"
)

const (
	// checkpointInterval is the number of new bytes at which a flush starts.
	checkpointInterval = 16 << 20
	// maxUnflushedBytes is how far a writer may run ahead of a flush. It bounds the bytes that
	// a crash loses, the duration of one fsync, and the disk queue in front of a query's read.
	maxUnflushedBytes = 64 << 20
)

// writeback flushes a growing file in the background, so that the disk works while the
// writer does. It is not safe for concurrent use.
type writeback struct {
	// flush makes the first size bytes durable.
	flush func(size int64) error
	// rate, if not nil, gets a moving average of the bytes per second of the flushes.
	rate *atomic.Int64
	// startedSize is the argument of the latest flush.
	startedSize int64
	// result is nil unless a flush has started whose error has not been returned.
	result chan error
}

// advance says that the file has size bytes, and returns the error of an earlier flush.
func (w *writeback) advance(size int64) error {
	unflushed := size - w.startedSize
	isFlushing := w.result != nil && len(w.result) == 0
	if unflushed < checkpointInterval || isFlushing && unflushed < maxUnflushedBytes {
		return nil
	}
	if err := w.wait(); err != nil {
		return err
	}
	result := make(chan error, 1)
	w.startedSize, w.result = size, result
	go func() {
		startedAt := time.Now()
		err := w.flush(size)
		if err == nil && w.rate != nil {
			rate := int64(float64(unflushed) / (time.Since(startedAt) + 1).Seconds())
			w.rate.Store((3*cmp.Or(w.rate.Load(), rate) + rate) / 4)
		}
		result <- err
	}()
	return nil
}

// GetFlushRate returns the bytes per second at which recent downloads were made durable, or zero.
func (s *Store) GetFlushRate() int64 { return s.flushRate.Load() }

// wait returns the error of the latest flush, once.
func (w *writeback) wait() error {
	result := w.result
	if result == nil {
		return nil
	}
	w.result = nil
	return <-result
}
