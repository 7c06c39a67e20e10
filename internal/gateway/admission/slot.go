package admission

import (
	"runtime"
	"time"
)

// Slot belongs to one running query, from Gate.Acquire until Release.
type Slot struct {
	// Target may be set before Gate.Acquire. Nil stands for a query that needs no worker.
	Target Target

	gate          *Gate
	class         Class
	hasProgressed bool
}

// Release ends the query.
func (s *Slot) Release() {
	s.gate.mutex.Lock()
	defer s.gate.mutex.Unlock()
	if !s.hasProgressed {
		s.gate.limiters[s.class].limit.observeFailure()
	}
	s.gate.limiters[s.class].releaseSlot(time.Now())
}

// RecordProgress reports that the query has started its answer, or waits for
// another reason than an outage. Only that lets the limit rise quickly.
func (s *Slot) RecordProgress() {
	s.gate.mutex.Lock()
	defer s.gate.mutex.Unlock()
	s.hasProgressed = true
	s.gate.limiters[s.class].limit.answerCount++
}

// StartWrite precedes each write to the client, and RecordWrite follows it.
func (s *Slot) StartWrite() { s.addWritingCount(1) }

// addWritingCount omits ClassLarge, whose answers are in a write for most of their CPU time too.
func (s *Slot) addWritingCount(change int64) {
	if s.class == ClassSmall {
		s.gate.limiters[ClassSmall].limit.writingCount.Add(change)
	}
}

// RecordWrite takes the size of the answer so far. Above maxSmallSize it moves the
// query to ClassLarge. Beyond that class's limit, it takes its slot along: the limit would otherwise
// have to rise to the moved queries, step by step, before it admitted another.
func (s *Slot) RecordWrite(sentBytes int64) {
	s.addWritingCount(-1)
	s.gate.limiters[s.class].hasWritten.Store(true)
	if s.class == ClassLarge {
		// A transfer that never blocks would delay each step of every short query until it is preempted.
		s.gate.yieldingCount.Add(1)
		runtime.Gosched()
		s.gate.yieldingCount.Add(-1)
	}
	if ClassifySize(sentBytes) <= s.class {
		return
	}
	s.gate.mutex.Lock()
	defer s.gate.mutex.Unlock()
	s.gate.limiters[s.class].releaseSlot(time.Now())
	s.class = ClassLarge
	limit := &s.gate.limiters[s.class].limit
	if !limit.hasFreeSlot() {
		limit.value++
	}
	limit.runningCount++
	s.gate.wakeAdjustment()
}
