package router

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ratewindow"
	"github.com/fathom-archive/chunksched/internal/routing/blockcache"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Bucket i counts the durations from 2^(i/bucketsPerOctave) microseconds on. The last one starts at an hour.
const bucketsPerOctave, bucketCount = 4, 128

// loadMeter measures what the dashboard shows of a gateway.
type loadMeter struct {
	durationCounts          [bucketCount]atomic.Int64
	failureCount, sentBytes atomic.Int64
	// window requires the router's mutex.
	window ratewindow.Window[loadTotals]
}

type loadTotals struct {
	durationCounts          [bucketCount]int64
	failureCount, sentBytes int64
	cache                   blockcache.Statistics
}

// RecordQuery adds a finished query of a client to the load that the dashboard shows for this gateway.
func (r *Router) RecordQuery(duration time.Duration, sentBytes int64, hasFailed bool) {
	bucket := int(bucketsPerOctave * math.Log2(float64(max(duration.Microseconds(), 1))))
	r.load.durationCounts[min(bucket, bucketCount-1)].Add(1)
	r.load.sentBytes.Add(sentBytes)
	if hasFailed {
		r.load.failureCount.Add(1)
	}
}

// measureLoad takes a nil cache too.
func (m *loadMeter) measureLoad(cache *blockcache.Cache, now time.Duration) *pb.GatewayLoad {
	totals := loadTotals{failureCount: m.failureCount.Load(), sentBytes: m.sentBytes.Load()}
	for bucket := range totals.durationCounts {
		totals.durationCounts[bucket] = m.durationCounts[bucket].Load()
	}
	if cache != nil {
		totals.cache = cache.GetStatistics()
	}
	base, seconds := m.window.Advance(totals, now)
	counts, queryCount := totals.durationCounts, int64(0)
	for bucket := range counts {
		counts[bucket] -= base.durationCounts[bucket]
		queryCount += counts[bucket]
	}
	getRate := func(increase int64) float32 { return float32(float64(increase) / seconds) }
	load := &pb.GatewayLoad{
		QueryRate: getRate(queryCount), FailureRate: getRate(totals.failureCount - base.failureCount),
		ByteRate:      getRate(totals.sentBytes - base.sentBytes),
		MedianSeconds: findDuration(counts[:], queryCount/2), P99Seconds: findDuration(counts[:], queryCount*99/100),
	}
	hitCount := totals.cache.Hits + totals.cache.Merges - base.cache.Hits - base.cache.Merges
	if readCount := hitCount + totals.cache.Misses - base.cache.Misses; readCount > 0 {
		load.CacheHitRatio = new(float32(hitCount) / float32(readCount))
	}
	return load
}

// findDuration returns the middle of the bucket that has the query of this rank, in seconds, or zero.
func findDuration(counts []int64, rank int64) float32 {
	for bucket, count := range counts {
		if rank -= count; rank < 0 {
			return float32(math.Exp2((float64(bucket)+0.5)/bucketsPerOctave) / 1e6)
		}
	}
	return 0
}
