package gatewaycore

import (
	"cmp"
	"math"
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
)

const (
	// slowdownFactor is how much faster another replica must promise to be before
	// a read leaves a worker in mid-stream.
	slowdownFactor = 4
	// longSlowdownFactor applies to a transfer that needs more than an attempt timeout or a
	// quarter of the query's remaining time, and lateSlowdownFactor to one that would miss the deadline.
	longSlowdownFactor, lateSlowdownFactor = 2, 1.25
	// minExpectedThroughput is the least that an unmeasured replica is expected to send, in
	// bytes per second, so that slow workers cannot make themselves the standard.
	minExpectedThroughput = 1 << 20
	// minTolerableThroughput is the least that a worker with an upload limit gives to a response.
	minTolerableThroughput = 16 << 10
	// sampleSize is the number of bytes after which a transfer's throughput is
	// sampled, unless half a heartbeat interval of waiting comes first.
	sampleSize = 4 << 20
	// Each sample moves the typical throughput by 1/throughputSamples of their distance.
	throughputSamples = 32
	// maxReplacementDoublings limits the growth of the time between two replacements in one read.
	maxReplacementDoublings = 5
)

// throughputAverage is a moving geometric mean, which one outlier cannot drag
// far. Concurrent updates may lose a sample.
type throughputAverage struct {
	// logRatioBits is the logarithm of the mean over minExpectedThroughput.
	logRatioBits atomic.Uint64
}

func (a *throughputAverage) getMean() float64 {
	return minExpectedThroughput * math.Exp(math.Float64frombits(a.logRatioBits.Load()))
}

func (a *throughputAverage) addSample(throughput float64) {
	mean := math.Float64frombits(a.logRatioBits.Load())
	a.logRatioBits.Store(math.Float64bits(mean + (math.Log(throughput/minExpectedThroughput)-mean)/throughputSamples))
}

// CountBufferedBytes records bytes of the winner's answer for which the driver did not wait.
func (r *Read) CountBufferedBytes(byteCount int) {
	r.sampleBytes += int64(byteCount)
	r.transferBytes += int64(byteCount)
}

// ObserveTransfer records that the driver waited for byteCount bytes of the
// winner's answer, of which remaining are still to come. It returns true if the
// winner is so slow that the driver must call ReplaceSlowWinner.
//
// A replica is expected to have the typical throughput until this read has
// measured it. So if all are slow, the read tries each once and keeps a fast one.
func (r *Read) ObserveTransfer(byteCount int, waited time.Duration, remaining int64, now time.Duration) bool {
	r.CountBufferedBytes(byteCount)
	r.sampleTime += waited
	r.transferWaitTime += waited
	window := r.selector.getHeartbeatInterval() / 2
	isWindowFull := r.sampleTime >= window
	if !isWindowFull && r.sampleBytes < sampleSize {
		return false
	}
	throughput := float64(max(r.sampleBytes, 1)) / max(r.sampleTime, time.Microsecond).Seconds()
	r.sampleBytes, r.sampleTime = 0, 0
	r.candidates[r.winner].throughput = throughput
	const trickleBytesPerSecond = 2000
	if id := r.candidates[r.winner].worker.ID; throughput < trickleBytesPerSecond && !r.selector.hasRecentCompletion(id, now) {
		r.selector.RecordUnansweredRead(id, r.request.Chunk.Version)
	}
	// A new request does not pay for an answer that ends within another window. That
	// prediction is trusted once, because a worker that keeps slowing down repeats it.
	isEnding := remaining == 0 || !r.hasPredictedEnd && float64(remaining) <= throughput*window.Seconds()
	r.hasPredictedEnd = r.hasPredictedEnd || isWindowFull && isEnding
	isWorthReplacing := isWindowFull && !isEnding
	r.requiredSpeedup = r.chooseRequiredSpeedup(float64(remaining)/throughput, now)
	// An empty budget must bind no read to a trickle, or to a transfer that misses its deadline.
	needsToken := throughput >= minTolerableThroughput && r.requiredSpeedup != lateSlowdownFactor
	isSlow := isWorthReplacing && now >= r.replaceableAt && r.findFasterCandidate(now) != nil &&
		(!needsToken || r.selector.budget.takeToken(hedgeBurst))
	r.selector.throughput.addSample(throughput)
	return isSlow
}

func (r *Read) chooseRequiredSpeedup(remainingSeconds float64, now time.Duration) float64 {
	available := r.request.Deadline - now
	switch {
	case remainingSeconds > available.Seconds():
		return lateSlowdownFactor
	case remainingSeconds > min(available/4, r.selector.Snapshot().Settings().AttemptTimeout()).Seconds():
		return longSlowdownFactor
	}
	return slowdownFactor
}

// findFasterCandidate considers the replicas that are expected to have requiredSpeedup
// times the winner's throughput. It returns the fastest of the lowest tier, or nil.
func (r *Read) findFasterCandidate(now time.Duration) (best *candidate) {
	r.refreshCandidates()
	required := r.requiredSpeedup * r.candidates[r.winner].throughput
	typical := max(r.selector.throughput.getMean(), minExpectedThroughput)
	if r.requiredSpeedup < slowdownFactor {
		// Beside so long a transfer, a measurement of every replica costs little.
		typical = math.MaxFloat64
	}
	bestTier, bestThroughput := tierDead, math.Inf(1)
	for index := range r.candidates {
		entry := &r.candidates[index]
		expected := cmp.Or(entry.throughput, typical)
		isUnavailable := entry.state == candidateExcluded || r.IsReplacing() && entry.state != candidateReady
		if isUnavailable || expected <= required {
			continue
		}
		entryTier, _ := r.selector.rateWorker(entry.worker, now)
		if entryTier < bestTier || entryTier == bestTier && expected > bestThroughput {
			best, bestTier, bestThroughput = entry, entryTier, expected
		}
	}
	return best
}

// ReplaceSlowWinner asks the faster replicas. The driver keeps the winner's transfer, and continues
// it if IsReplacing becomes false without another winner.
func (r *Read) ReplaceSlowWinner(now time.Duration) {
	r.recordThroughput(now)
	r.active = true
	r.restartRetryPeriod()
	r.replaceableAt = now + r.selector.getHeartbeatInterval()/2<<min(r.replacementCount, maxReplacementDoublings)
	r.replacementCount++
	r.selector.recordOverload(r.candidates[r.winner].worker.ID, now)
	r.selector.recordFailedAttempt(r.candidates[r.winner].worker.ID, 0, now)
	r.replacementEndsAt = now + r.selector.Snapshot().Settings().SilenceTimeout()
	r.resetFailedCandidates()
	r.continueReplacement(now)
}

// IsReplacing reports whether ReplaceSlowWinner is still waiting for an answer.
func (r *Read) IsReplacing() bool { return r.replacementEndsAt != 0 }

func (r *Read) continueReplacement(now time.Duration) {
	faster := r.findFasterCandidate(now)
	switch {
	case now >= r.replacementEndsAt:
		// The transfer pauses during each such wait.
		r.replaceableAt = now + r.selector.getHeartbeatInterval()/2<<maxReplacementDoublings
		r.Cancel()
	case faster != nil:
		r.startAttempt(faster, HedgeAttempt, now)
		// A hedge goes to whoever sends a header first, which may be the slow worker.
		r.hedgeAt = timeline.Never
	case !r.hasCandidate(candidatePending):
		r.Cancel()
	}
}
