package admission

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
)

const (
	// adjustInterval is the period of limiter.observeUtilization and limiter.refuseExpired.
	adjustInterval = 50 * time.Millisecond
	// saturatedUtilization leaves a margin for CPU time that a hypervisor withholds.
	saturatedUtilization = 0.8
	// maxIncreasePerProcessor is the limit's largest step on an idle processor: 2,560 queries a second.
	maxIncreasePerProcessor = 128
	// increasePerAnswer makes the limit grow exponentially while up to two thirds of the queries block.
	increasePerAnswer = 2
	// decreaseDivisor halves the limit of unblocked queries in about a quarter of a second.
	decreaseDivisor = 8
)

// delayTarget is the wait after which an overloaded class refuses a query. It follows
// from clients' timeouts, so it does not scale with the heartbeat interval.
const delayTarget = 500 * time.Millisecond

// maxQueueDelay bounds the wait in a backlog.
const maxQueueDelay = 15 * time.Second

// limiter is the concurrency limit and the queue of one Class. It has no clock or lock.
type limiter struct {
	processorCount  int
	minLimit, limit int
	// running has at least limit slots while the queue is not empty.
	running []*Slot
	// progressCount counts the calls of Slot.RecordProgress since observeUtilization,
	// and admissionCount the queries that have left the queue to run.
	progressCount, admissionCount int
	// answeredAt is the end of the last adjustInterval in which a query sent bytes, as hasAnswered records.
	answeredAt  time.Time
	hasAnswered atomic.Bool
	queue       fairQueue
	detector    overloadDetector
}

func newLimiter(minLimit, processorCount int) *limiter {
	return &limiter{processorCount: processorCount, minLimit: minLimit, limit: minLimit}
}

func (l *limiter) needsAdjustment() bool { return l.queue.length > 0 || l.limit > l.minLimit }

func (l *limiter) tryAcquire(slot *Slot) bool {
	if len(l.running) >= l.limit {
		return false
	}
	l.addSlot(slot)
	return true
}

func (l *limiter) addSlot(slot *Slot) {
	slot.index = len(l.running)
	slot.remainingLease.Store(leaseIntervals)
	l.running = append(l.running, slot)
}

func (l *limiter) addWaiter(added *waiter) {
	if l.queue.length == 0 {
		l.detector.observeEmptyQueue(added.queuedAt)
	}
	l.detector.window.arrivalCount++
	l.queue.pushWaiter(added)
}

func (l *limiter) releaseSlot(slot *Slot) {
	last := len(l.running) - 1
	l.running[slot.index] = l.running[last]
	l.running[slot.index].index = slot.index
	l.running = slices.Delete(l.running, last, last+1)
	l.admitWaiters()
}

// admitWaiters takes the newest queries under overload. In arrival order,
// each would start just as its client timed out.
func (l *limiter) admitWaiters() {
	for l.queue.length > 0 && len(l.running) < l.limit {
		l.admissionCount++
		l.detector.window.admissionCount++
		admitted := l.queue.popNext(l.detector.isOverloaded)
		l.addSlot(admitted.slot)
		admitted.result <- nil
	}
}

// observeUtilization takes the share of the available CPU time that the process has demanded.
func (l *limiter) observeUtilization(utilization float64, now time.Time) {
	hasAnswered := l.hasAnswered.Swap(false)
	if hasAnswered {
		l.answeredAt = now
	}
	// On a contended machine, a process seems saturated in an outage too.
	isSaturated := utilization >= saturatedUtilization && !l.isInOutage(now)
	l.detector.observeQueue(l.queue.length, l.processorCount, isSaturated, now)
	l.adjustLimit(utilization)
	l.progressCount, l.admissionCount = 0, 0
}

func (l *limiter) isInOutage(now time.Time) bool { return now.Sub(l.answeredAt) >= growthWindow }

// ageLeases returns the number of queries that wait for a slow client or worker.
func (l *limiter) ageLeases() (blockedCount int) {
	for _, slot := range l.running {
		remainingLease := slot.remainingLease.Add(-1)
		if remainingLease <= 0 {
			blockedCount++
		}
	}
	return blockedCount
}

// adjustLimit keeps minLimit slots beside the blocked queries, and adds more while CPU time
// is idle. As in TCP's slow start, the step follows the progress, so that the backlog of an
// outage stays in the queue, where it is cheap and in order.
func (l *limiter) adjustLimit(utilization float64) {
	blockedCount := l.ageLeases()
	maxIncrease := increasePerAnswer * l.progressCount
	// If every running query is blocked, only a further one can make progress.
	floor := min(l.minLimit+blockedCount, l.limit+1+maxIncrease)
	switch {
	case l.queue.length == 0:
		l.limit = max(min(l.limit, 2*len(l.running)+l.minLimit), floor)
	case utilization < saturatedUtilization:
		idleShare := 1 - utilization/saturatedUtilization
		idleIncrease := int(idleShare * float64(maxIncreasePerProcessor*l.processorCount))
		l.limit = max(len(l.running)+1+min(maxIncrease, idleIncrease), floor)
	default:
		l.limit = max(l.limit-max(l.limit-blockedCount, 0)/decreaseDivisor, floor)
	}
	l.admitWaiters()
}

// getMaxWait leaves a query a part of its timeout to run. An outage leaves
// more, because the queue will restart slowly, and arrival order would then keep every query near its timeout.
func (l *limiter) getMaxWait(queryTimeout time.Duration, now time.Time) time.Duration {
	if l.isInOutage(now) {
		return min(maxQueueDelay, queryTimeout*3/4)
	}
	return min(maxQueueDelay, queryTimeout*19/20)
}

// getExemptLength keeps a flood from causing refusals for a client with a much shorter queue.
func (l *limiter) getExemptLength() int { return l.queue.getMeanLength() * 3 / 4 }

// isClientQueueFull reports whether an overloaded class has enough recent queries of the client.
// A further one is refused at once, which costs much less than a refusal after a wait.
func (l *limiter) isClientQueueFull(client httpserver.Client, now time.Time) bool {
	queued := l.queue.byClient[client]
	if !l.detector.isOverloaded || queued == nil {
		return false
	}
	// Expired queries need the shedding budget first.
	areRefusalsOverdue := now.Sub(getOldest(queued).queuedAt) >= 2*delayTarget
	maxLength := max(congestedLengthPerProcessor*l.processorCount, l.getExemptLength())
	return !areRefusalsOverdue && getWaiters(queued).Len() >= maxLength
}

func (l *limiter) refuseExpired(queryTimeout time.Duration, maxCount int, now time.Time) (refusalCount int) {
	expired := l.queue.popQueuedBefore(now.Add(-l.getMaxWait(queryTimeout, now)), 0, maxCount)
	if l.detector.isOverloaded {
		expired = append(expired, l.queue.popQueuedBefore(now.Add(-delayTarget), l.getExemptLength(), maxCount-len(expired))...)
	}
	for _, refused := range expired {
		refused.result <- ErrOverloaded
		l.detector.refusedAt = now
	}
	return len(expired)
}
