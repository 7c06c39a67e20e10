package relay

import (
	"errors"
	"sync/atomic"
	"time"
)

var errNoMemory = errors.New("the relay has no memory for another connection")

// windowBudget limits the sum of the receive windows of a server's streams, and so the bytes that
// it can be made to buffer. Windows grow only within the first half, which leaves the rest to new streams.
type windowBudget struct {
	limit int64
	// reserved omits the initial windows of idle streams; see idleCredit.
	reserved     atomic.Int64
	idleInterval time.Duration
}

// hasRoom refuses a connection before the limit does, because yamux then ends a whole session.
func (b *windowBudget) hasRoom() bool { return b.reserved.Load() <= b.limit-b.limit/8 }

// canResume gives a stream that was idle precedence over a new connection.
func (b *windowBudget) canResume() bool { return b.reserved.Load() <= b.limit-b.limit/16 }

// windowReservation is the window of one stream.
type windowReservation struct {
	budget *windowBudget
	// initialSize replaces the first request, which ignores the configured window.
	initialSize int
	// outlivesStream leaves the release to releaseAll.
	outlivesStream bool
	// onDone, if not nil, runs at the first releaseAll.
	onDone func()
	size   atomic.Int64
	isDone atomic.Bool
}

// ReserveMemory implements yamux.MemoryManager.
func (r *windowReservation) ReserveMemory(size int, _ uint8) error {
	limit := r.budget.limit
	isGrowth := r.size.Load() > 0
	if isGrowth {
		limit /= 2
	} else {
		size = r.initialSize
	}
	if r.budget.reserved.Add(int64(size)) > limit {
		if r.budget.reserved.Add(-int64(size)); !isGrowth {
			r.Done() // yamux omits it for a stream that it has not created.
		}
		return errNoMemory
	}
	if r.size.Add(int64(size)); r.isDone.Load() {
		// The reader of a stream that has ended still grows its window.
		r.releaseAll()
	}
	return nil
}

// ReleaseMemory implements yamux.MemoryManager.
func (r *windowReservation) ReleaseMemory(size int) {
	r.size.Add(-int64(size))
	r.budget.reserved.Add(-int64(size))
}

// Done implements yamux.MemoryManager.
func (r *windowReservation) Done() {
	if !r.outlivesStream {
		r.releaseAll()
	}
}

func (r *windowReservation) releaseAll() {
	if !r.isDone.Swap(true) && r.onDone != nil {
		r.onDone()
	}
	r.budget.reserved.Add(-r.size.Swap(0))
}
