package admission

import "time"

const (
	// adjustInterval is the period of limiter.adjustLimit and limiter.refuseExpired.
	adjustInterval = 50 * time.Millisecond
	// minLimitPerProcessor queries keep a processor busy if their workers are near.
	minLimitPerProcessor = 32
	// saturatedUtilization leaves a margin for CPU time that a hypervisor withholds.
	saturatedUtilization = 0.8
	// maxIncreasePerProcessor is the limit's step on an idle processor: 2,560 queries a second.
	maxIncreasePerProcessor = 128
	// decreaseFactor halves the limit in about a second.
	decreaseFactor = 0.965
)

// limiter is the concurrency limit and the queue of one Class. It has no clock or lock.
type limiter struct {
	processorCount int
	limit          int
	// runningCount is at least limit while the queue is not empty.
	runningCount int
	queue        fairQueue
}

func newLimiter(processorCount int) *limiter {
	return &limiter{processorCount: processorCount, limit: minLimitPerProcessor * processorCount}
}

func (l *limiter) getMinLimit() int { return minLimitPerProcessor * l.processorCount }

func (l *limiter) needsAdjustment() bool { return l.queue.length > 0 || l.limit > l.getMinLimit() }

func (l *limiter) tryAcquire() bool {
	if l.runningCount >= l.limit {
		return false
	}
	l.runningCount++
	return true
}

func (l *limiter) releaseSlot(now time.Time) {
	l.runningCount--
	l.admitWaiters(now)
}

func (l *limiter) admitWaiters(now time.Time) {
	for l.queue.length > 0 && l.runningCount < l.limit {
		l.runningCount++
		l.queue.popNext(now).result <- nil
	}
}

// adjustLimit takes the share of the processors' time that the process has demanded since the
// previous call. Idle time means that the running queries wait for workers or clients.
func (l *limiter) adjustLimit(utilization float64, now time.Time) {
	switch {
	case l.queue.length == 0:
		l.limit = min(l.limit, l.runningCount+l.getMinLimit())
	case utilization < saturatedUtilization:
		idleShare := 1 - utilization/saturatedUtilization
		l.limit = l.runningCount + int(idleShare*float64(maxIncreasePerProcessor*l.processorCount))
		l.admitWaiters(now)
	default:
		l.limit = max(int(decreaseFactor*float64(l.limit)), l.getMinLimit())
	}
}

func (l *limiter) refuseExpired(maxCount int, now time.Time) (refusalCount int) {
	expired := l.queue.popExpired(maxCount, now)
	for _, refused := range expired {
		refused.result <- ErrOverloaded
	}
	return len(expired)
}
