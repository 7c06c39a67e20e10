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
