package admission

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/httpserver"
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

// waiter is a queued query.
type waiter struct {
	queuedAt     time.Time
	queryTimeout time.Duration
	// cancelled is closed once nobody needs the result.
	cancelled <-chan struct{}
	// result has room for its one value.
	result chan<- error
}

func (w waiter) isCancelled() bool {
	select {
	case <-w.cancelled:
		return true
	default:
		return false
	}
}

// queue decides which queries start in each batch. It serves clients in
// round-robin order, and each client's queries in FIFO order. It has no clock or lock.
type queue struct {
	// freeCount is the unused part of the batch. It is zero while a query waits.
	freeCount int
	// clients holds the keys of waiters, the next to be served first.
	clients []httpserver.Client
	waiters map[httpserver.Client][]waiter

	congestedSince, refusedAt time.Time
}

func newQueue() queue { return queue{waiters: map[httpserver.Client][]waiter{}} }

func (q *queue) tryAdmit() bool {
	if q.freeCount == 0 {
		return false
	}
	q.freeCount--
	return true
}

func (q *queue) addWaiter(client httpserver.Client, added waiter) {
	if len(q.clients) == 0 && added.queuedAt.Sub(q.refusedAt) >= recoveryInterval {
		q.congestedSince = added.queuedAt
	}
	if len(q.waiters[client]) == 0 {
		q.clients = append(q.clients, client)
	}
	q.waiters[client] = append(q.waiters[client], added)
}

func (q *queue) popWaiter() waiter {
	client := q.clients[0]
	waiters := q.waiters[client]
	if q.clients = q.clients[1:]; len(waiters) == 1 {
		delete(q.waiters, client)
	} else {
		q.clients, q.waiters[client] = append(q.clients, client), waiters[1:]
	}
	return waiters[0]
}

// startBatch admits up to size queries, and refuses the expired ones that precede them.
func (q *queue) startBatch(size int, now time.Time) {
	queueLimit := burstWaitLimit
	if now.Sub(q.congestedSince) >= sustainedCongestion {
		queueLimit = sustainedWaitLimit
	}
	for q.freeCount = size; q.freeCount > 0 && len(q.clients) > 0; {
		next := q.popWaiter()
		// A query that starts just before its timeout only wastes CPU time.
		switch waitLimit := min(queueLimit, next.queryTimeout*4/5); {
		case next.isCancelled():
		case now.Sub(next.queuedAt) > waitLimit:
			q.refusedAt = now
			next.result <- &OverloadError{waitLimit}
		default:
			q.freeCount--
			next.result <- nil
		}
	}
}
