package admission

import (
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
)

const (
	// overloadedLengthPerSlot sizes an overloaded client's queue, so that it does not run empty between bursts of arrivals.
	overloadedLengthPerSlot = 2
	// Below minSaturatedShare, a queue is not due to a lack of CPU time, and early refusals would not help.
	minSaturatedShare = 0.7
)

// limiter is the concurrency limit and the queue of one Class. It has no clock or lock.
type limiter struct {
	// limit has no free slot while queue has a waiter.
	limit concurrencyLimit
	queue *fairQueue
	// maxWait is the queue timeout, less the time until the next refuseExpired.
	maxWait time.Duration
	// wroteAt is the last time at which adjustLimit found hasWritten set by a query.
	wroteAt    time.Time
	hasWritten atomic.Bool
	// saturatedShare is a moving average over about delayTarget.
	saturatedShare float64
	// minLimit and runQueueTarget apply to limit unless isStarved.
	minLimit, runQueueTarget int
	isStarved                bool
}

func newLimiter(minLimit, runQueueTarget, processorCount int, queueTimeout time.Duration) *limiter {
	return &limiter{
		limit:    concurrencyLimit{minValue: float64(minLimit), value: float64(minLimit), runQueueTarget: float64(runQueueTarget)},
		queue:    newFairQueue(processorCount),
		maxWait:  queueTimeout - expiryInterval,
		minLimit: minLimit, runQueueTarget: runQueueTarget,
	}
}

func (l *limiter) setStarved(isStarved bool) {
	l.limit.minValue, l.limit.runQueueTarget = float64(l.minLimit), float64(l.runQueueTarget)
	if isStarved {
		l.limit.minValue, l.limit.runQueueTarget = starvedLimit, min(l.limit.runQueueTarget, starvedLimit)
		if !l.isStarved {
			// It falls by a quarter of the answers, which are few.
			l.limit.value = starvedLimit
		}
	}
	l.isStarved = isStarved
}

func (l *limiter) isSettled() bool {
	return !l.isStarved && len(l.queue.byClient) == 0 && l.limit.value == l.limit.minValue
}

// acquireOrEnqueue returns no waiter if the query is admitted or refused at once.
func (l *limiter) acquireOrEnqueue(client httpserver.Client, target Target, now time.Time) (*waiter, error) {
	if l.limit.hasFreeSlot() {
		l.limit.runningCount++
		return nil, nil
	}
	isRefused := l.queue.tryRefuseArrival(client, overloadedLengthPerSlot*l.minLimit, now)
	if isRefused {
		return nil, ErrOverloaded
	}
	return l.queue.pushWaiter(client, target, now), nil
}

func (l *limiter) releaseSlot(now time.Time) {
	l.limit.runningCount--
	l.admitWaiters(now)
}

func (l *limiter) admitWaiters(now time.Time) {
	for l.queue.length > 0 && l.limit.hasFreeSlot() {
		l.limit.runningCount++
		l.queue.admitNext(now)
	}
}

func (l *limiter) isInOutage(now time.Time) bool { return now.Sub(l.wroteAt) >= delayTarget }

func (l *limiter) adjustLimit(runnableCount int, now time.Time) {
	hasWritten := l.hasWritten.Swap(false)
	if hasWritten {
		l.wroteAt = now
	}
	if l.isInOutage(now) {
		// Queries that send nothing are not what fills the run queue.
		runnableCount = 0
	}
	l.limit.observeRunQueue(runnableCount, l.queue.isNextOverloaded(now), now)
	const sampleWeight = float64(sampleInterval) / float64(delayTarget)
	l.saturatedShare *= 1 - sampleWeight
	if l.limit.isSaturated() {
		l.saturatedShare += sampleWeight
	}
	l.admitWaiters(now)
}

func (l *limiter) refuseExpired(queryTimeout time.Duration, now time.Time) {
	if l.saturatedShare < minSaturatedShare {
		l.queue.resetDetectors()
	}
	if l.isStarved {
		l.queue.declareOverloads(starvedDelayTarget, now)
	}
	l.queue.refuseExpired(l.getMaxWait(queryTimeout, now), queryTimeout, l.limit.runningCount, now)
	l.queue.overtaking = nil
	// Without idle CPU time, a wrong prediction would starve its query.
	if !l.limit.isSaturated() {
		l.queue.overtaking = l.queue.listOvertakingWaiters(now)
	}
}

// getMaxWait leaves a query a part of its timeout to run. An outage leaves
// more, because the queue will restart slowly, and arrival order would then keep every query near its timeout.
func (l *limiter) getMaxWait(queryTimeout time.Duration, now time.Time) time.Duration {
	if l.isInOutage(now) {
		return min(l.maxWait, queryTimeout*3/4)
	}
	return min(l.maxWait, queryTimeout*19/20)
}
