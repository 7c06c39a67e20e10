package admission

import (
	"container/list"
	"time"

	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
)

// A client skips a turn for each refusalsPerTurn refusals, which take about the CPU time of an answer.
// It skips at most maxSkippedTurns in a row, so that it is not starved.
const refusalsPerTurn, maxSkippedTurns = 4, 7

// waiter is a queued query.
type waiter struct {
	client   httpserver.Client
	queuedAt time.Time
	// target may be nil.
	target Target
	// blockedUntil caches a true result of target.IsBlocked.
	blockedUntil time.Time
	// result has room for its one value.
	result chan error
	// element is nil once the waiter has left the queue.
	element *list.Element
}

// clientQueue has one client's waiters in arrival order.
type clientQueue struct {
	waiters  list.List
	detector overloadDetector
	// refusalDebt counts the refusals for which no turn has been skipped.
	refusalDebt int
	// roundElement is in fairQueue.round, since scheduledAt, while there are waiters.
	roundElement *list.Element
	scheduledAt  time.Time
}

func (c *clientQueue) getOldest() *waiter { return c.waiters.Front().Value.(*waiter) }

func (c *clientQueue) chargeRefusal() {
	c.refusalDebt = min(c.refusalDebt+1, maxSkippedTurns*refusalsPerTurn)
}

// fairQueue serves clients in round-robin order. As in FQ-CoDel, each has its own
// detector, so that one's excess causes no refusal for another. It has no clock or lock.
type fairQueue struct {
	// byClient has the clients that have waiters or are overloaded.
	byClient map[httpserver.Client]*clientQueue
	// round has each *clientQueue with waiters. The front is served next.
	round list.List
	// roundDetector notices an excess of clients, each of which may have a single query.
	roundDetector overloadDetector
	length        int
	// overtaking is the latest result of listOvertakingWaiters. It is served before round.
	overtaking []*waiter
}

func newFairQueue(processorCount int) *fairQueue {
	return &fairQueue{
		byClient:      map[httpserver.Client]*clientQueue{},
		roundDetector: overloadDetector{maxExcess: maxExcessPerProcessor * processorCount},
	}
}

func (q *fairQueue) getNextClient() *clientQueue { return q.round.Front().Value.(*clientQueue) }

// isNextOverloaded reports whether a further slot would go to an overloaded queue.
func (q *fairQueue) isNextOverloaded(now time.Time) bool {
	return q.length > 0 && (q.roundDetector.isOverloaded(now) || q.getNextClient().detector.isOverloaded(now))
}

func (q *fairQueue) pushWaiter(client httpserver.Client, target Target, now time.Time) *waiter {
	owner := q.byClient[client]
	if owner == nil {
		owner = &clientQueue{detector: overloadDetector{maxExcess: q.roundDetector.maxExcess}}
		q.byClient[client] = owner
	}
	if owner.waiters.Len() == 0 {
		q.scheduleClient(owner, now)
	}
	added := &waiter{client: client, target: target, queuedAt: now, result: make(chan error, 1)}
	added.element = owner.waiters.PushBack(added)
	owner.detector.excessCount++
	q.length++
	return added
}

func (q *fairQueue) scheduleClient(owner *clientQueue, now time.Time) {
	owner.roundElement, owner.scheduledAt = q.round.PushBack(owner), now
	q.roundDetector.excessCount++
}

func (q *fairQueue) removeWaiter(removed *waiter) {
	owner := q.byClient[removed.client]
	owner.waiters.Remove(removed.element)
	removed.element = nil
	q.length--
	if owner.waiters.Len() > 0 {
		return
	}
	q.round.Remove(owner.roundElement)
	if owner.detector.overloadedUntil.IsZero() {
		delete(q.byClient, removed.client)
	}
}

func (q *fairQueue) removeTimedOutWaiter(removed *waiter) {
	if owner := q.byClient[removed.client]; owner.getOldest() == removed {
		owner.detector.timeoutCount++
		q.roundDetector.timeoutCount++
	}
	q.removeWaiter(removed)
}

// popNext removes the oldest waiter of the next client, which moves to the end of the round.
func (q *fairQueue) popNext(now time.Time) *waiter {
	owner := q.getNextClient()
	next := owner.getOldest()
	q.removeWaiter(next)
	if owner.waiters.Len() > 0 {
		q.round.Remove(owner.roundElement)
		q.scheduleClient(owner, now)
	}
	return next
}

// admitNext needs a queue that is not empty.
func (q *fairQueue) admitNext(now time.Time) {
	if q.tryAdmitOvertaking() {
		return
	}
	for next := q.getNextClient(); next.refusalDebt >= refusalsPerTurn; next = q.getNextClient() {
		next.refusalDebt -= refusalsPerTurn
		next.scheduledAt = now
		q.round.MoveToBack(next.roundElement)
	}
	q.refuseStaleWaiters(q.getNextClient(), now)
	q.roundDetector.countAdmission()
	q.getNextClient().detector.countAdmission()
	q.popNext(now).result <- nil
}

// refuseStaleWaiters applies overloadedDelayTarget. It keeps the newest waiter, so that no slot stays unused.
func (q *fairQueue) refuseStaleWaiters(owner *clientQueue, now time.Time) {
	for owner.detector.isOverloaded(now) && owner.waiters.Len() > 1 && now.Sub(owner.getOldest().queuedAt) > overloadedDelayTarget {
		stale := owner.getOldest()
		q.removeWaiter(stale)
		stale.result <- ErrOverloaded
		owner.detector.countStaleRefusal(now)
		owner.chargeRefusal()
	}
}

// tryRefuseArrival reports whether the client is overloaded and has maxLength waiters.
// A refusal at once costs much less than one after a wait, and frees the connection.
func (q *fairQueue) tryRefuseArrival(client httpserver.Client, maxLength int, now time.Time) bool {
	owner := q.byClient[client]
	if owner == nil || !owner.detector.isOverloaded(now) {
		return false
	}
	q.refuseStaleWaiters(owner, now)
	if owner.waiters.Len() < maxLength {
		return false
	}
	owner.detector.extendOverload(now)
	owner.chargeRefusal()
	return true
}

// resetDetectors makes everything that is queued count as a burst.
func (q *fairQueue) resetDetectors() {
	q.roundDetector.burstLength = 0
	for _, owner := range q.byClient {
		owner.detector.burstLength = 0
	}
}

// declareOverloads treats each queue with a delay above maxDelay as overloaded, whether or not it grows.
func (q *fairQueue) declareOverloads(maxDelay time.Duration, now time.Time) {
	for _, owner := range q.byClient {
		if owner.waiters.Len() > 0 && now.Sub(owner.getOldest().queuedAt) > maxDelay {
			owner.detector.extendOverload(now)
		}
	}
}

// refuseExpired applies delayTarget to overloaded queues, and maxWait to the others.
// A burst includes the runningCount admitted queries, since a falling limit lengthens the queue by up to as many.
func (q *fairQueue) refuseExpired(maxWait, queryTimeout time.Duration, runningCount int, now time.Time) {
	for client, owner := range q.byClient {
		if owner.waiters.Len() > 0 {
			owner.detector.observeQueue(owner.waiters.Len()+runningCount, now.Sub(owner.getOldest().queuedAt), queryTimeout, now)
			q.shortenClientQueue(owner, maxWait, now)
		} else if !owner.detector.isOverloaded(now) {
			delete(q.byClient, client)
		}
	}
	q.roundDetector.observeQueue(q.round.Len()+runningCount, q.getRoundDelay(now), queryTimeout, now)
	q.shortenRound(now)
}

func (q *fairQueue) shortenClientQueue(owner *clientQueue, maxWait time.Duration, now time.Time) {
	isOverloaded := owner.detector.isOverloaded(now)
	if isOverloaded {
		maxWait = min(maxWait, delayTarget)
	}
	for owner.waiters.Len() > 0 && now.Sub(owner.getOldest().queuedAt) > maxWait {
		expired := owner.getOldest()
		q.removeTimedOutWaiter(expired)
		expired.result <- ErrOverloaded
		if isOverloaded {
			owner.detector.extendOverload(now)
		}
	}
}

func (q *fairQueue) getRoundDelay(now time.Time) time.Duration {
	if q.length == 0 {
		return 0
	}
	return now.Sub(q.getNextClient().scheduledAt)
}

func (q *fairQueue) shortenRound(now time.Time) {
	for q.roundDetector.isOverloaded(now) && q.getRoundDelay(now) > delayTarget {
		q.popNext(now).result <- ErrOverloaded
		q.roundDetector.extendOverload(now)
	}
}
