package router

import (
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
)

// minClockStep exceeds the usual time between the readings of the two clocks.
const minClockStep = 100 * time.Millisecond

// suspensionDetector finds the time that the monotonic clock omits while the machine is suspended:
// the wall clock then steps forward. Unlike CLOCK_BOOTTIME, that also shows a paused virtual machine
// once its clock is set. A step for another reason shortens the lease only until the next acknowledgement.
type suspensionDetector struct {
	// readWallTime returns the wall clock's time since the start of the router.
	readWallTime func() time.Duration
	latest       atomic.Pointer[clockObservation]
}

type clockObservation struct {
	// offset is the wall time minus the monotonic time.
	offset time.Duration
	// suspendedTime adds to the age of a snapshot that was last the newest before resumedAt.
	suspendedTime, resumedAt time.Duration
}

func newSuspensionDetector(startedAt time.Time) *suspensionDetector {
	// Round removes the monotonic reading.
	d := &suspensionDetector{readWallTime: func() time.Duration { return time.Since(startedAt.Round(0)) }}
	d.latest.Store(new(clockObservation))
	return d
}

// measureSuspension returns the time suspended since the snapshot of view was last known to be the newest.
func (d *suspensionDetector) measureSuspension(view gatewaycore.View, now time.Duration) time.Duration {
	offset, newestAt := d.readWallTime()-now, view.FreshUntil
	if view.Snapshot != nil {
		newestAt -= view.Snapshot.Settings().GraceWindow
	}
	for {
		latest, suspendedTime := d.latest.Load(), time.Duration(0)
		if newestAt < latest.resumedAt {
			suspendedTime = latest.suspendedTime
		}
		step := offset - latest.offset
		if step.Abs() < minClockStep {
			return suspendedTime
		}
		suspendedTime += max(step, 0)
		isStored := d.latest.CompareAndSwap(latest, &clockObservation{offset: offset, suspendedTime: suspendedTime, resumedAt: now})
		if isStored {
			return suspendedTime
		}
	}
}

func (r *Router) isStale(view gatewaycore.View, now time.Duration) bool {
	return view.IsStale(now + r.suspension.measureSuspension(view, now))
}
