package worker

import (
	"fmt"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/base/units"
	"github.com/fathom-archive/chunksched/internal/worker/chunkstore"
)

// This file limits the worker's capacity to what its file system can hold (journal/home-machines.md).

const (
	spaceCheckInterval = time.Second
	// A change of the capacity costs a commit. It is skipped while it is below 1/toleranceDivisor
	// of the available space, or of the reserve.
	toleranceDivisor = 8
)

// selectCapacity returns the capacity that replaces current, for a worker whose files have storedBytes.
// A current of zero selects the exact value.
func selectCapacity(current, offered, storedBytes int64, space chunkstore.Space) int64 {
	measured := max(storedBytes+space.AvailableBytes, 1)
	tolerance := max(space.AvailableBytes, space.ReserveBytes) / toleranceDivisor
	isClose := max(measured-current, current-measured) <= tolerance && !space.LacksInodes
	if current == 0 || measured >= offered || !isClose {
		return min(measured, offered)
	}
	return min(current, offered)
}

func (w *worker) monitorSpace() {
	for range ctxtime.Tick(w.ctx, spaceCheckInterval) {
		var storedBytes int64
		w.runEvent(func(time.Duration) { storedBytes = w.core.GetStoredBytes() })
		// The disk monitor handles a failure.
		if space, err := w.store.MeasureSpace(); err == nil {
			w.runEvent(func(now time.Duration) {
				// The lower value is safe from both the writes and the deletions during the measurement.
				w.space, w.storedBytes = space, min(storedBytes, w.core.GetStoredBytes())
				spec := w.core.GetStatus().Spec
				w.core.SetCapacity(selectCapacity(spec.Capacity, spec.OfferedCapacity, w.storedBytes, space), now)
				w.logCapacity()
			})
		}
	}
}

// limitInitialCapacity precedes the first registration.
func (w *worker) limitInitialCapacity() {
	space, err := w.store.MeasureSpace()
	if err != nil {
		space = chunkstore.UnlimitedSpace
	}
	w.space, w.storedBytes = space, w.core.GetStoredBytes()
	w.core.SetCapacity(selectCapacity(0, w.core.GetStatus().Spec.OfferedCapacity, w.storedBytes, space), 0)
	w.logCapacity()
}

// describeCapacity returns "" if the worker has the capacity that it offers. The caller holds mutex.
func (w *worker) describeCapacity() string {
	spec := w.core.GetStatus().Spec
	if spec.Capacity == spec.OfferedCapacity {
		return ""
	}
	cause := "has no more space, beside " + units.FormatSize(w.space.ReserveBytes) + " that stay free"
	if w.space.LacksInodes {
		cause = "has too few free inodes"
	}
	return fmt.Sprintf("the capacity is %s instead of %s, because the file system of %s %s",
		units.FormatSize(spec.Capacity), units.FormatSize(spec.OfferedCapacity), w.config.DataDirectory, cause)
}

// logCapacity logs when the file system starts or stops limiting the capacity.
func (w *worker) logCapacity() {
	warning := w.describeCapacity()
	if isLimited := warning != ""; isLimited != w.isCapacityLimited {
		w.isCapacityLimited = isLimited
		if isLimited {
			w.logger.Warn(warning)
		} else {
			w.logger.Info("the file system has space for the whole capacity")
		}
	}
}
