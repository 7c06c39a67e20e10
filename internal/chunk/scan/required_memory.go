package scan

import (
	"context"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/base/memorybudget"
)

// Scans that waited for required memory while they held some would deadlock. So a scan that cannot grow
// ends its pass, waits in a queue for all that it needs with nothing held, and resumes after its last row.

const (
	// memoryTimeout limits the sum of a scan's waits before its first write. A later refusal would abort the
	// answer, so the scan then waits while the holders of memory advance within memoryTimeout, up to startedMemoryTimeout.
	memoryTimeout, startedMemoryTimeout = 15 * time.Second, 5 * time.Minute
	// maxQueueStall is the time without progress after which a scan may pass the waiters that need more memory.
	maxQueueStall = 5 * time.Second
	// maxHoldingWait is how long a scan waits for memory before it releases its own.
	maxHoldingWait = 100 * time.Millisecond
	// A scan that resumes asks for twice what it has needed, but at most maxSpareMemory more.
	// It keeps that for minGrantDuration, and then until the end of a job with new rows.
	maxSpareMemory, minGrantDuration = 64 << 20, 2 * time.Second
	// A reservation up to the limit of all scans over smallReservationDivisor bypasses the queue.
	smallReservationDivisor = 64
)

// memoryShortage ends a pass that needs neededBytes of required memory.
type memoryShortage struct{ neededBytes int }

func (*memoryShortage) Error() string { return ErrNoMemory.Error() }
func (*memoryShortage) Unwrap() error { return ErrNoMemory }

// requiredMemory is a scan's reservation in RequiredScopes, of max(usedBytes, minBytes).
type requiredMemory struct {
	queue *memorybudget.Queue
	// grantedAt is when minBytes was reserved. It belongs to the goroutine of Run.
	grantedAt time.Time

	mutex               sync.Mutex
	usedBytes, minBytes int
	// ticket is the position in queue, from the first wait until yieldMinimum. Otherwise it is 0.
	ticket uint64
}

func (s *scan) getTotalScope() memorybudget.Scope { return s.RequiredScopes[len(s.RequiredScopes)-1] }

func (s *scan) isLargeReservation(byteCount int) bool {
	return byteCount > s.getTotalScope().Limit/smallReservationDivisor
}

// changeRequiredMemory adds to usedBytes, and reports whether the queue and the scopes allow that.
func (s *scan) changeRequiredMemory(growth int) bool {
	s.required.mutex.Lock()
	defer s.required.mutex.Unlock()
	return s.resizeReservation(s.required.usedBytes+growth, s.required.minBytes)
}

// setMinimum is like changeRequiredMemory, for minBytes.
func (s *scan) setMinimum(minBytes int) bool {
	s.required.mutex.Lock()
	defer s.required.mutex.Unlock()
	return s.resizeReservation(s.required.usedBytes, minBytes)
}

// resizeReservation needs required.mutex.
func (s *scan) resizeReservation(usedBytes, minBytes int) bool {
	m, size := &s.required, max(usedBytes, minBytes)
	growth := size - max(m.usedBytes, m.minBytes)
	if growth > 0 && s.isLargeReservation(size) && m.queue.HasPrecedingWaiter(s.RequiredScopes[0], m.ticket) && m.queue.GetStallDuration() < maxQueueStall {
		return false
	}
	if s.Budget.AddBytes(s.RequiredScopes, growth) != nil {
		return false
	}
	m.usedBytes, m.minBytes = usedBytes, minBytes
	return true
}

// pollMemory calls tryReserve until it succeeds, or until isExpired. Both get the duration of this wait.
func (s *scan) pollMemory(ctx context.Context, tryReserve, isExpired func(elapsed time.Duration) bool) error {
	startedAt := time.Now()
	defer func() { s.waitedTime.Add(int64(time.Since(startedAt))) }()
	for {
		switch elapsed := time.Since(startedAt); {
		case tryReserve(elapsed):
			return nil
		case isExpired(elapsed):
			return ErrNoMemory
		case !ctxtime.Sleep(ctx, memoryPollInterval):
			return ctx.Err()
		}
	}
}

// awaitMemory is called between passes, when no job runs. It settles for less spare memory the longer it waits.
func (s *scan) awaitMemory(ctx context.Context, neededBytes int) error {
	m, timeout := &s.required, memoryTimeout
	if !s.hasWritten {
		timeout -= time.Duration(s.waitedTime.Load())
	}
	m.ticket = m.queue.AddWaiter(s.RequiredScopes[0], m.ticket)
	defer m.queue.RemoveWaiter(m.ticket)
	s.setMinimum(0)
	err := s.pollMemory(ctx, func(elapsed time.Duration) bool {
		remainingFraction := float64(max(timeout-elapsed, 0)) / float64(max(timeout, 1))
		return s.setMinimum(neededBytes + int(remainingFraction*float64(min(neededBytes, maxSpareMemory))))
	}, func(elapsed time.Duration) bool {
		return elapsed >= timeout && (!s.hasWritten || m.queue.GetStallDuration() >= memoryTimeout || elapsed >= startedMemoryTimeout)
	})
	if err == nil {
		m.grantedAt = time.Now()
		s.recordProgress()
	}
	return err
}

// recordProgress extends the waits for the memory that this scan holds.
func (s *scan) recordProgress() {
	m := &s.required
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if s.isLargeReservation(max(m.usedBytes, m.minBytes)) {
		m.queue.RecordProgress()
	}
}

// yieldMinimum lets long scans take turns. It is called where another pass would repeat at most one job.
func (s *scan) yieldMinimum() {
	m := &s.required
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.grantedAt) >= minGrantDuration {
		s.resizeReservation(m.usedBytes, 0)
		m.ticket = 0
	}
}
