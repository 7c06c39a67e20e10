// Package gctuner limits the garbage that a process with a large heap keeps.
//
// Go's default lets the heap grow to twice its live size. The heap of a scheduler
// or a gateway is mostly the catalog, which is long-lived, so at 5 million chunks
// that would be gigabytes of garbage (journal/control-plane.md).
package gctuner

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
)

const (
	defaultPercent = 100
	minPercent     = 30
	// A small heap grows by smallHeapHeadroomBytes, up to maxPercent. At the default,
	// a busy gateway would collect every few hundred requests (journal/data-path.md).
	maxPercent             = 400
	smallHeapHeadroomBytes = 24 << 20
	// checkInterval is short enough to follow the receipt of a full snapshot.
	checkInterval = 250 * time.Millisecond
)

// Values of Run's headroomBytes.
const (
	GatewayHeadroomBytes   = 200 << 20
	SchedulerHeadroomBytes = 1536 << 20
)

// Run adjusts the process's GC percentage until ctx ends, so that the heap grows by headroomBytes
// between collections, as far as the percentages allow. It does nothing if GOGC is set.
func Run(ctx context.Context, headroomBytes uint64) {
	if os.Getenv("GOGC") != "" {
		return
	}
	percent := defaultPercent
	for range ctxtime.Tick(ctx, checkInterval) {
		if next := selectPercent(ReadLiveHeapBytes(), headroomBytes); next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
	}
}

// ReadLiveHeapBytes returns the heap that the last collection found reachable.
func ReadLiveHeapBytes() uint64 {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

func selectPercent(liveBytes, headroomBytes uint64) int {
	// liveBytes is zero before the first collection.
	if liveBytes > 0 && liveBytes < smallHeapHeadroomBytes {
		return int(min(100*smallHeapHeadroomBytes/liveBytes, maxPercent))
	}
	return int(min(max(100*headroomBytes/max(liveBytes, 1), minPercent), defaultPercent))
}
