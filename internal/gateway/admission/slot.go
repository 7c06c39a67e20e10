package admission

import (
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// leaseDuration is how long a query may send nothing before it counts as blocked
	// by a worker. Its share of a saturated processor comes much sooner.
	leaseDuration  = time.Second
	leaseIntervals = int32(leaseDuration / adjustInterval)
)

// Slot belongs to one running query, from Gate.Acquire until Release.
type Slot struct {
	gate  *Gate
	class Class
	// index is the slot's in limiter.running.
	index int
	// remainingLease is in adjustIntervals. The query is blocked unless it is positive.
	remainingLease atomic.Int32
}

// Release ends the query.
func (s *Slot) Release() {
	s.gate.mutex.Lock()
	defer s.gate.mutex.Unlock()
	s.gate.limiters[s.class].releaseSlot(s)
}

// RecordProgress reports that the query has started its answer, or waits for
// another reason than an outage. Only that lets the limit rise quickly.
func (s *Slot) RecordProgress() {
	s.gate.mutex.Lock()
	defer s.gate.mutex.Unlock()
	s.gate.limiters[s.class].progressCount++
}

// BeginWrite counts the query as blocked by its client until EndWrite.
// A write that does not block is too short to matter.
func (s *Slot) BeginWrite() { s.remainingLease.Store(0) }

// EndWrite takes the size of the answer so far. Above maxSmallSize it moves the
// query to ClassLarge, even beyond that class's limit.
func (s *Slot) EndWrite(sentBytes int64) {
	s.remainingLease.Store(leaseIntervals)
	s.gate.limiters[s.class].hasAnswered.Store(true)
	if s.class == ClassLarge {
		// A transfer that never blocks would run for 10 ms, and so delay each step of every short query.
		runtime.Gosched()
	}
	if ClassifySize(sentBytes) <= s.class {
		return
	}
	s.gate.mutex.Lock()
	defer s.gate.mutex.Unlock()
	s.gate.limiters[s.class].releaseSlot(s)
	s.class = ClassLarge
	s.gate.limiters[s.class].addSlot(s)
}
