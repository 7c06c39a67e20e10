// Package runtimetuner adapts settings of the Go runtime, which affect the whole
// process, to its load. journal/data-path.md has the measurements.
package runtimetuner

import (
	"context"
	"runtime"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
)

const (
	sampleInterval = 500 * time.Millisecond
	// The process is busy from busyCores on, and idle after idleSamples samples
	// below idleCores. One processor does the same work in less time, which widens the gap.
	busyCores   = 0.6
	idleCores   = 0.45
	idleSamples = 6
)

// parallelismPolicy decides whether a process needs more than one processor. The zero value does.
type parallelismPolicy struct{ idleCount int }

func (p *parallelismPolicy) observeLoad(demandedCores float64) (isParallel bool) {
	switch {
	case demandedCores < idleCores:
		p.idleCount = min(p.idleCount+1, idleSamples)
	case demandedCores >= busyCores || p.idleCount < idleSamples:
		p.idleCount = 0
	}
	return p.idleCount < idleSamples
}

// AdaptParallelism lowers GOMAXPROCS to one while the process is lightly loaded, and
// restores it within a sample interval under load, until ctx ends. With a second
// processor, every goroutine that becomes runnable wakes another thread, which
// costs a mostly idle server more than its requests do.
func AdaptParallelism(ctx context.Context) {
	maxProcessors := runtime.GOMAXPROCS(0)
	if maxProcessors == 1 {
		return
	}
	adaptedProcessorCount.Store(int64(maxProcessors))
	var policy parallelismPolicy
	meter := NewLoadMeter()
	defer meter.Close()
	for range ctxtime.Tick(ctx, sampleInterval) {
		demandedCores := meter.MeasureLoad().Demand()
		if isParallelismRequested.Swap(false) {
			demandedCores = busyCores
		}
		isParallel := policy.observeLoad(demandedCores)
		// Setting the current value again costs nothing.
		if isParallel {
			runtime.GOMAXPROCS(maxProcessors)
		} else {
			runtime.GOMAXPROCS(1)
		}
	}
}
