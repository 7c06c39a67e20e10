package core

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
)

const (
	// slowdownFactor is how much faster another replica must promise to be before
	// a read leaves a worker in mid-stream.
	slowdownFactor = 4
	// defaultThroughput is the typical bytes per second until a transfer is measured.
	defaultThroughput = 1 << 20
	// sampleSize is the number of bytes after which a transfer's throughput is
	// sampled, unless half a heartbeat interval of waiting comes first.
	sampleSize = 4 << 20
	// Each sample moves the typical throughput by 1/throughputSamples of their distance.
	throughputSamples = 32
)

// throughputAverage is a moving geometric mean, which one outlier cannot drag
// far. Concurrent updates may lose a sample.
type throughputAverage struct {
	// logRatioBits is the logarithm of the mean over defaultThroughput.
	logRatioBits atomic.Uint64
}

func (a *throughputAverage) getMean() float64 {
	return defaultThroughput * math.Exp(math.Float64frombits(a.logRatioBits.Load()))
}

func (a *throughputAverage) addSample(throughput float64) {
	mean := math.Float64frombits(a.logRatioBits.Load())
	a.logRatioBits.Store(math.Float64bits(mean + (math.Log(throughput/defaultThroughput)-mean)/throughputSamples))
}

// ObserveTransfer records that the driver waited for byteCount bytes of the
// winner's answer, of which remaining are still to come. It returns true if the
// winner is so slow that the driver must abandon it and call ReplaceSlowWinner.
//
// A replica is expected to have the typical throughput until this read has
// measured it. So if all are slow, the read tries each once and keeps a fast one.
func (r *Read) ObserveTransfer(byteCount int, waited time.Duration, remaining int64, now time.Duration) bool {
	r.sampleBytes += int64(byteCount)
	r.sampleTime += waited
	window := r.selector.getHeartbeatInterval() / 2
	isWindowFull := r.sampleTime >= window
	if !isWindowFull && r.sampleBytes < sampleSize {
		return false
	}
	throughput := float64(max(r.sampleBytes, 1)) / max(r.sampleTime, time.Microsecond).Seconds()
	r.sampleBytes, r.sampleTime = 0, 0
	r.candidates[r.winner].throughput = throughput
	// A new request does not pay for an answer that ends within another window.
	isSlow := isWindowFull && float64(remaining) > throughput*window.Seconds() && r.findFasterCandidate(now) != nil
	r.selector.throughput.addSample(throughput)
	return isSlow && r.selector.budget.takeHedge()
}

// findFasterCandidate returns the healthy replica with the highest expected
// throughput, if that is slowdownFactor times the winner's.
func (r *Read) findFasterCandidate(now time.Duration) (fastest *candidate) {
	r.refreshCandidates()
	highest := slowdownFactor * r.candidates[r.winner].throughput
	for index := range r.candidates {
		entry := &r.candidates[index]
		expected := entry.throughput
		if expected == 0 {
			expected = r.selector.throughput.getMean()
		}
		if entryTier, _ := r.selector.rateWorker(entry.worker, now); entry.state == candidateReady && entryTier == tierHealthy && expected > highest {
			fastest, highest = entry, expected
		}
	}
	return fastest
}

// ReplaceSlowWinner continues on a faster replica. The slow one stays a
// candidate, so the read returns to it if the others fail.
func (r *Read) ReplaceSlowWinner(now time.Duration) {
	r.active, r.failingSince, r.roundCount = true, timeline.Never, 0
	r.selector.recordOverload(r.candidates[r.winner].worker.ID, now)
	if faster := r.findFasterCandidate(now); faster != nil {
		r.startAttempt(faster, HedgeAttempt, now)
	} else {
		r.continueRead(RetryAttempt, now)
	}
}
