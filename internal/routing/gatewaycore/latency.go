package gatewaycore

import (
	"math/bits"
	"sync/atomic"
	"time"
)

const (
	// The histogram has 2^subBucketBits buckets for each power of two, in microseconds.
	subBucketBits = 3
	// The last bucket starts above four minutes, beyond any attempt timeout in practice.
	bucketCount = 26 << subBucketBits
	// The quantiles are recomputed every refreshSamples samples. The counts are
	// halved at windowSamples, so they follow the last few thousand reads.
	refreshSamples = 16
	windowSamples  = 2048
	// minHedgeDelay keeps scheduling noise from causing hedges.
	minHedgeDelay = time.Millisecond
)

// latencyHistogram tracks the time to first byte over all workers. Concurrent
// updates may lose a sample, which the quantiles tolerate.
type latencyHistogram struct {
	// baseline and hedgeDelay are zero until the first refresh.
	baseline, hedgeDelay atomic.Int64
	buckets              [bucketCount]atomic.Uint32
	sampleCount          atomic.Uint32
}

func getBucketIndex(latency time.Duration) int {
	microseconds := uint64(max(latency.Microseconds(), 0))
	shift := max(bits.Len64(microseconds)-subBucketBits-1, 0)
	return min(shift<<subBucketBits+int(microseconds>>shift), bucketCount-1)
}

// getBucketLimit returns the exclusive upper bound of a bucket.
func getBucketLimit(index int) time.Duration {
	shift := max(index>>subBucketBits-1, 0)
	return time.Duration(index-shift<<subBucketBits+1) << shift * time.Microsecond
}

func (h *latencyHistogram) addSample(latency time.Duration) {
	h.buckets[getBucketIndex(latency)].Add(1)
	if h.sampleCount.Add(1)%refreshSamples == 0 {
		h.refreshQuantiles()
	}
}

func (h *latencyHistogram) refreshQuantiles() {
	var cumulative [bucketCount]uint32
	var total uint32
	for index := range h.buckets {
		total += h.buckets[index].Load()
		cumulative[index] = total
	}
	getPercentile := func(percent uint32) time.Duration {
		index := 0
		for cumulative[index]*100 < total*percent {
			index++
		}
		return getBucketLimit(index)
	}
	// With half of the reads going to another site, the median is their latency,
	// and no replica would count as slow. p10 still belongs to the local ones.
	h.baseline.Store(int64(min(getPercentile(50), 4*getPercentile(10))))
	// With over 2% of the workers slow, p98 is their latency and would never
	// hedge them. p90 still belongs to the healthy ones.
	h.hedgeDelay.Store(int64(max(min(getPercentile(98), 2*getPercentile(90)), minHedgeDelay)))
	if total >= windowSamples {
		for index := range h.buckets {
			if count := h.buckets[index].Load(); count > 0 {
				h.buckets[index].Store(count / 2)
			}
		}
	}
}
