package runtimetuner

import (
	"runtime"
	"sync/atomic"
)

var (
	// adaptedProcessorCount is the upper value of AdaptParallelism, or zero if that has not started.
	adaptedProcessorCount  atomic.Int64
	isParallelismRequested atomic.Bool
)

// RequestParallelism precedes parallel work that may end before AdaptParallelism has measured it.
func RequestParallelism() {
	if count := adaptedProcessorCount.Load(); count > 0 {
		isParallelismRequested.Store(true)
		runtime.GOMAXPROCS(int(count))
	}
}
