package router

import (
	"sync/atomic"
	"time"
)

// AddWallClockOffset adds the nanoseconds in offset to every reading of the wall clock.
func (r *Router) AddWallClockOffset(offset *atomic.Int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	readWallTime := r.suspension.readWallTime
	r.suspension.readWallTime = func() time.Duration { return readWallTime() + time.Duration(offset.Load()) }
}

// IsAnswerMemoryFree reports whether every buffered engine answer has released its memory.
func (r *Router) IsAnswerMemoryFree() bool {
	if !r.answerMemory.TryAcquire(maxAnswerMemory) {
		return false
	}
	r.answerMemory.Release(maxAnswerMemory)
	return true
}

// ExhaustAnswerMemory reserves all memory for buffered engine answers until release is called.
func (r *Router) ExhaustAnswerMemory() (release func()) {
	r.answerMemory.TryAcquire(maxAnswerMemory)
	return func() { r.answerMemory.Release(maxAnswerMemory) }
}
