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

// GetOwnerAddress returns the address in the router's reports. It is valid once the router has a snapshot.
func (r *Router) GetOwnerAddress() string { return r.sharing.address }

// CountOwners returns the value of the metric cache_owners.
func (r *Router) CountOwners() int { return r.sharing.countOwners() }

// CountEjectedWorkers returns the value of the metric ejected_workers.
func (r *Router) CountEjectedWorkers() int { return r.selector.EjectedCount() }

// PauseUpdates keeps the router on its snapshot until the call of resume.
func (r *Router) PauseUpdates() (resume func()) {
	r.mutex.Lock()
	return r.mutex.Unlock
}

// GetReadAheadBytes returns the memory that all routers have reserved for windows and segments.
func GetReadAheadBytes() int64 { return readAheadBytes.Load() }
