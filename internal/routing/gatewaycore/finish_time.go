package gatewaycore

import (
	"cmp"
	"math"
	"time"
)

// This file chooses the replica of a large read by its expected finish time (journal/replica-finish-time.md).

const (
	// From minLargeSize bytes on, the transmission takes a notable part of a read, and measures the worker's link.
	minLargeSize = 256 << 10
	// throughputLifetime lets a worker that was slow regain its share.
	throughputLifetime = 30 * time.Minute
	// minUnmeasuredThroughput, in bytes per second, is high enough for each worker to be tried.
	minUnmeasuredThroughput = 10e6
	// homeThroughput is that of a link of 20 Mbit/s.
	homeThroughput = 2.5e6
	// finishTimeMargin makes smaller differences count as noise.
	finishTimeMargin = 20 * time.Millisecond
)

// weighFinishTime replaces the weight of rateWorker. A replica that takes twice as long gets a sixteenth of the reads.
func (s *Selector) weighFinishTime(workerID uint32, size int64, now time.Duration) float64 {
	expected := s.predictTransfer(workerID, size, now)
	seconds := finishTimeMargin.Seconds() + expected.getFinishTime(float64(size))
	cost := float64(expected.pendingCount+1) * seconds * seconds
	return 1 / (cost * cost)
}

// prediction describes a transfer from one worker.
type prediction struct {
	workerID uint32
	// latency is in seconds, and throughput in bytes per second.
	latency, throughput float64
	pendingCount        int32
	// isUnknown means that the worker is distant and unmeasured, so it may have a home link.
	isUnknown bool
}

func (p prediction) getFinishTime(size float64) float64 { return p.latency + size/p.throughput }

func (s *Selector) predictTransfer(workerID uint32, size int64, now time.Duration) prediction {
	s.mutex.Lock()
	health := s.workers[workerID]
	s.mutex.Unlock()
	latency, measured := time.Duration(s.latencies.baseline.Load()), health.getThroughput(now)
	if s.hasRecentSample(health, now) {
		latency = health.latency
	}
	throughput := cmp.Or(measured, max(s.throughput.getMean(), minUnmeasuredThroughput))
	isUnknown := measured == 0 && latency > maxLocalLatency
	if isUnknown && size >= minSpreadSize {
		// Smaller reads measure it at less risk.
		throughput = homeThroughput
	}
	return prediction{workerID, latency.Seconds(), throughput, health.pendingCount, isUnknown}
}

// getThroughput returns zero without a recent measurement.
func (h workerHealth) getThroughput(now time.Duration) float64 {
	if now-h.throughputSampledAt >= throughputLifetime {
		return 0
	}
	return h.throughput
}

// recordThroughput follows the winner's transfer, or its first part. It ignores one that has mostly waited for its
// reader, and a short and quick one.
func (r *Read) recordThroughput(now time.Duration) {
	elapsed := now - r.discountedUntil
	isMeasurable := r.transferBytes >= minLargeSize || r.transferWaitTime >= r.selector.getHeartbeatInterval()/2
	if !isMeasurable || elapsed <= 0 || r.transferWaitTime < elapsed/2 {
		return
	}
	sample := float64(max(r.transferBytes, 1)) / elapsed.Seconds()
	r.selector.updateHealth(r.candidates[r.winner].worker.ID, func(health workerHealth) workerHealth {
		health.throughput, health.throughputSampledAt = math.Sqrt(sample*cmp.Or(health.getThroughput(now), sample)), now
		return health
	})
}
