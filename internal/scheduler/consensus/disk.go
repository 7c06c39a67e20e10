package consensus

import (
	"errors"
	"fmt"
	"runtime/debug"
	"sync"
	"time"

	bolterrors "go.etcd.io/bbolt/errors"
)

// diskOperation is a file operation that has not succeeded yet.
type diskOperation struct {
	name      string
	startedAt time.Time
	// err and failedAt describe the latest failed attempt.
	err      error
	failedAt time.Time
}

// diskMonitor measures the store's file operations. It repeats one that fails, so
// a persistent error and a hang are the same fault: an operation that does not end.
// Raft never sees such an error, on some of which it would panic.
type diskMonitor struct {
	timeouts timeouts
	// isRetrying is false while the store opens, when an error stops the start.
	isRetrying bool

	mutex   sync.Mutex
	pending map[*diskOperation]struct{}
	// failedCheckpoint spans consecutive failed checkpoints, which their callers repeat.
	failedCheckpoint *diskOperation
	// lastWrite and previousWrite are the durations of the two latest durable writes.
	lastWrite, previousWrite time.Duration
	lastWriteEndedAt         time.Time
}

func newDiskMonitor(timeouts timeouts) *diskMonitor {
	return &diskMonitor{timeouts: timeouts, pending: map[*diskOperation]struct{}{}}
}

func (m *diskMonitor) beginOperation(name string) *diskOperation {
	operation := &diskOperation{name: name, startedAt: time.Now()}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.pending[operation] = struct{}{}
	return operation
}

func (m *diskMonitor) endOperation(operation *diskOperation) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.pending, operation)
}

// runOperation calls attempt, which must be idempotent, until it succeeds.
func (m *diskMonitor) runOperation(name string, attempt func() error) error {
	operation := m.beginOperation(name)
	defer m.endOperation(operation)
	for {
		err := convertPanic(attempt)
		// A peer's request can still be in progress at Close.
		if err == nil || !m.isRetrying || errors.Is(err, bolterrors.ErrDatabaseNotOpen) {
			return err
		}
		m.mutex.Lock()
		operation.err, operation.failedAt = err, time.Now()
		m.mutex.Unlock()
		time.Sleep(m.timeouts.election)
	}
}

// runWrite is runOperation for a write that ends with an fsync.
func (m *diskMonitor) runWrite(name string, attempt func() error) error {
	startedAt := time.Now()
	err := m.runOperation(name, attempt)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.previousWrite, m.lastWrite, m.lastWriteEndedAt = m.lastWrite, time.Since(startedAt), time.Now()
	return err
}

// runCheckpointStep makes one attempt, because a checkpoint can only be repeated whole.
func (m *diskMonitor) runCheckpointStep(step func() error) error {
	operation := m.beginOperation("accessing a checkpoint")
	defer m.endOperation(operation)
	err := step()
	if err != nil {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if m.failedCheckpoint == nil {
			m.failedCheckpoint = operation
		}
		m.failedCheckpoint.err, m.failedCheckpoint.failedAt = err, time.Now()
	}
	return err
}

func (m *diskMonitor) recordCheckpoint() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.failedCheckpoint = nil
}

// getLatency returns the age of the oldest unfinished operation, or the duration
// of the latest write if that is longer, and a description of it.
func (m *diskMonitor) getLatency() (latency time.Duration, description string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	latency, slowest := m.lastWrite, &diskOperation{name: "the latest write"}
	for operation := range m.pending {
		age := time.Since(operation.startedAt)
		if age > latency {
			latency, slowest = age, operation
		}
	}
	if m.failedCheckpoint != nil && time.Since(m.failedCheckpoint.failedAt) > m.timeouts.maxDisk {
		m.failedCheckpoint = nil // Nothing repeats it any more.
	}
	failed := m.failedCheckpoint
	if failed != nil {
		// The log works without checkpoints, so the limit keeps a node in service that the cluster needs.
		age := min(failed.failedAt.Sub(failed.startedAt), m.timeouts.maxDisk)
		if age > latency {
			latency, slowest = age, failed
		}
	}
	rounded := latency.Round(time.Second)
	if slowest.err != nil {
		return latency, fmt.Sprintf("%s has failed for %s: %v", slowest.name, rounded, slowest.err)
	}
	return latency, fmt.Sprintf("%s has taken %s", slowest.name, rounded)
}

// getSustainedLatency ignores a single slow write.
func (m *diskMonitor) getSustainedLatency() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return min(m.lastWrite, m.previousWrite)
}

// needsProbe reports whether the disk is idle, and its latest measurement is outdated or slow.
func (m *diskMonitor) needsProbe() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	isOutdated := time.Since(m.lastWriteEndedAt) >= m.timeouts.query
	return len(m.pending) == 0 && (isOutdated || m.lastWrite > m.timeouts.minDisk)
}

// convertPanic returns a panic of operation as an error. Bolt panics on a damaged
// page, and a read of its memory map faults on a truncated or unreadable file.
func convertPanic(operation func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%s is damaged: %v", logFileName, cause)
		}
	}()
	return operation()
}
