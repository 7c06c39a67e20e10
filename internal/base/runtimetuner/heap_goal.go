package runtimetuner

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
)

const (
	heapSampleInterval = 500 * time.Millisecond
	// The heap may grow by minHeadroomBytes, and by what is allocated in the least interval between two collections.
	minHeadroomBytes      = 256 << 20
	minCollectionInterval = 4 * time.Second
	minGCPercent          = 10
	defaultGCPercent      = 100
)

// AdaptHeapGoal keeps a large heap from doubling between collections, until ctx ends. A burst of
// allocations gets Go's default, because frequent collections would slow it. GOGC turns this off.
func AdaptHeapGoal(ctx context.Context) { SpaceCollections(ctx, minCollectionInterval) }

// SpaceCollections is AdaptHeapGoal with another least interval between two collections. A longer one takes more memory.
func SpaceCollections(ctx context.Context, minInterval time.Duration) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	percent, allocatedBytes, bytesPerSecond := defaultGCPercent, uint64(0), 0.0
	for sampledAt := time.Now(); ctxtime.Sleep(ctx, heapSampleInterval); sampledAt = time.Now() {
		metrics.Read(samples)
		// This is a moving average over minCollectionInterval.
		elapsed := time.Since(sampledAt).Seconds()
		bytesPerSecond += (float64(samples[1].Value.Uint64()-allocatedBytes)/elapsed - bytesPerSecond) * min(elapsed/minCollectionInterval.Seconds(), 1)
		allocatedBytes = samples[1].Value.Uint64()
		// Each call stops the world.
		if next := computeGCPercent(float64(samples[0].Value.Uint64()), bytesPerSecond*minInterval.Seconds()); next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
	}
}

func computeGCPercent(liveBytes, bytesPerInterval float64) int {
	headroomBytes := max(minHeadroomBytes, bytesPerInterval)
	return int(min(max(100*headroomBytes/liveBytes, minGCPercent), defaultGCPercent))
}
