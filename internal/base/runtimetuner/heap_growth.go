package runtimetuner

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// minGrowthBytes leaves Go's default in force for a heap below that size.
const minGrowthBytes = 32 << 20

// LimitHeapGrowth lets the heap grow between collections only by the bytes that the collector scans,
// until ctx ends. Data without pointers then needs no headroom, and the collector's work for each
// allocated byte stays as without that data. GOGC turns this off.
func LimitHeapGrowth(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}}
	for percent := 100; waitForCollection(ctx); {
		metrics.Read(samples)
		next := int(min(100*max(samples[1].Value.Uint64(), minGrowthBytes)/max(samples[0].Value.Uint64(), 1)+1, 100))
		// Each call stops the world.
		if next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
	}
}

func waitForCollection(ctx context.Context) bool {
	collected := make(chan struct{})
	runtime.AddCleanup(new(*byte), func(signal chan struct{}) { close(signal) }, collected)
	select {
	case <-collected:
		return true
	case <-ctx.Done():
		return false
	}
}
