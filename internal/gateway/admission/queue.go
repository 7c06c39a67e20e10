package admission

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
)

// These follow from clients' timeouts, so they do not scale with the heartbeat interval.
const (
	// burstWaitLimit covers the backlog of a cold start, or of an outage of the workers.
	burstWaitLimit = 8 * time.Second
	// After sustainedCongestion the queue is not expected to drain, and waiting only adds latency.
	sustainedCongestion = 30 * time.Second
	sustainedWaitLimit  = 250 * time.Millisecond
	// Congestion ends when the queue is empty and has refused nothing for recoveryInterval.
	recoveryInterval = time.Second
)

// Each batch resumes at least one in resumeDivisor of the suspended queries. So a few long
// answers cannot starve new queries, and admission slows down as long answers accumulate.
const resumeDivisor = 8

// refusalsPerSlot spreads the refusals that shorten a long queue, so that answers continue meanwhile.
const refusalsPerSlot = 8

// suspendedQuery is a long answer that waits to continue.
type suspendedQuery struct {
	client  httpserver.Client
	resumed chan<- struct{}
}

// delayedRead belongs to an admitted query that has waited long for a worker.
type delayedRead struct {
	rank   time.Duration
	resume func()
}

// queue decides which queries run in each batch. It has no clock or lock.
type queue struct {
	// freeCount is the unused part of the batch. It is zero while anything waits.
	freeCount int
	// shorteningBudget is how many more waiters of this batch sustainedWaitLimit applies to.
	shorteningBudget int
	// meanLength is that of the clients' queues at the start of this batch.
	meanLength int
	waiters    fairQueue
	// suspended is in FIFO order.
	suspended []suspendedQuery
	// delayed is sorted by rank unless hasNewDelayed is set.
	delayed       []delayedRead
	hasNewDelayed bool

	congestedSince, refusedAt time.Time
	// cancellations covers the clients that have no other queued query.
	cancellations cancellationMeter
}

func (q *queue) tryAdmit() bool {
	if q.freeCount == 0 {
		return false
	}
	q.freeCount--
	return true
}

func (q *queue) addWaiter(client httpserver.Client, added waiter) {
	if q.waiters.isEmpty() && added.queuedAt.Sub(q.refusedAt) >= recoveryInterval {
		q.congestedSince, q.cancellations = added.queuedAt, cancellationMeter{}
	}
	q.getMeter(client).recordArrival()
	q.waiters.pushWaiter(client, added)
}

// getMeter keeps one busy client from shortening the queue of the others.
func (q *queue) getMeter(client httpserver.Client) *cancellationMeter {
	if entry := q.waiters.byClient[client]; entry != nil {
		return &entry.cancellations
	}
	return &q.cancellations
}

func (q *queue) recordCancellation(client httpserver.Client, queueTime time.Duration) {
	if queueTime > sustainedWaitLimit {
		q.getMeter(client).recordCancellation()
	}
}

func (q *queue) addDelayed(added delayedRead) {
	q.delayed, q.hasNewDelayed = append(q.delayed, added), true
}

func (q *queue) popDelayed(maxCount int) (oldest []delayedRead) {
	if q.hasNewDelayed {
		slices.SortFunc(q.delayed, func(a, b delayedRead) int { return cmp.Compare(a.rank, b.rank) })
	}
	count := min(maxCount, len(q.delayed))
	oldest = slices.Clone(q.delayed[:count])
	clear(q.delayed[:count])
	q.delayed, q.hasNewDelayed = q.delayed[count:], false
	return oldest
}

// startBatch gives size slots to delayed reads, then to new queries, then to suspended
// ones, which also have a share of their own. The caller resumes the returned reads.
func (q *queue) startBatch(size int, now time.Time) []delayedRead {
	q.resumeQueries((len(q.suspended) + resumeDivisor - 1) / resumeDivisor)
	resumed := q.popDelayed(size)
	q.freeCount, q.shorteningBudget = size-len(resumed), refusalsPerSlot*size
	q.meanLength = q.waiters.getMeanLength()
	for q.freeCount > 0 && !q.waiters.isEmpty() {
		q.serveClient(q.waiters.order[0], now)
		q.waiters.rotateClients()
	}
	spareCount := min(q.freeCount, len(q.suspended))
	q.freeCount -= spareCount
	q.resumeQueries(spareCount)
	return resumed
}

func (q *queue) resumeQueries(count int) {
	for _, query := range q.suspended[:count] {
		close(query.resumed)
	}
	q.suspended = q.suspended[count:]
}

// serveClient admits one query at most. A refusal does not use the client's round:
// its queue could then grow faster than it expires, and no query of it would start.
func (q *queue) serveClient(owner *clientQueue, now time.Time) {
	// A flood must not shorten the wait limit of a client with a much shorter queue.
	isHeavy := 2*len(owner.waiters) >= q.meanLength
	for len(owner.waiters) > 0 && (owner.waiters[0].isCancelled() || q.tryRefuseOldest(owner, isHeavy, now)) {
		q.waiters.popWaiter(owner)
		q.shorteningBudget--
	}
	switch {
	case len(owner.waiters) == 0:
	case owner.debt > 0:
		owner.debt--
	default:
		q.waiters.popWaiter(owner).result <- nil
		q.shorteningBudget--
		q.freeCount--
	}
}

// tryRefuseOldest refuses the client's first waiter if it is past its wait limit.
func (q *queue) tryRefuseOldest(owner *clientQueue, isHeavy bool, now time.Time) bool {
	oldest := owner.waiters[0]
	// A query that starts just before its timeout only wastes CPU time.
	waitLimit := min(burstWaitLimit, oldest.queryTimeout*4/5)
	isSustained := now.Sub(q.congestedSince) >= sustainedCongestion
	if q.shorteningBudget > 0 && (isHeavy && (isSustained || q.cancellations.hasShortTimeout) || owner.cancellations.hasShortTimeout) {
		waitLimit = min(waitLimit, sustainedWaitLimit)
	}
	if now.Sub(oldest.queuedAt) <= waitLimit {
		return false
	}
	q.refusedAt = now
	oldest.result <- fmt.Errorf("%w: the query could not start within %s", ErrOverloaded, waitLimit)
	return true
}
