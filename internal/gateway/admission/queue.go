package admission

import (
	"container/list"
	"time"

	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
)

// These follow from clients' timeouts, so they do not scale with the heartbeat interval.
const (
	// delayTarget is the wait above which a client's queue is served newest first.
	// In arrival order, every query would start just as its client timed out.
	delayTarget = 250 * time.Millisecond
	// burstInterval is how long the queue must have been non-empty before it refuses a
	// query. The backlog of a pause, or of an outage of the workers, drains sooner.
	burstInterval = 5 * time.Second
	// queueTimeout is the wait after which a query is refused from then on.
	queueTimeout = time.Second
)

// waiter is a queued query.
type waiter struct {
	client   httpserver.Client
	queuedAt time.Time
	// result has room for its one value.
	result chan error
	// element is nil once the waiter has left the queue.
	element *list.Element
}

// fairQueue serves clients in round-robin order. It has no clock or lock.
type fairQueue struct {
	// clients holds one non-empty *list.List of waiters for each client, in arrival
	// order. The client at the front is served next.
	clients  list.List
	byClient map[httpserver.Client]*list.Element
	length   int
	// nonEmptySince is valid while length is positive.
	nonEmptySince time.Time
}

func getWaiters(client *list.Element) *list.List { return client.Value.(*list.List) }

func getOldest(client *list.Element) *waiter { return getWaiters(client).Front().Value.(*waiter) }

func (q *fairQueue) pushWaiter(added *waiter) {
	if q.length == 0 {
		q.nonEmptySince = added.queuedAt
	}
	if q.byClient == nil {
		q.byClient = map[httpserver.Client]*list.Element{}
	}
	if q.byClient[added.client] == nil {
		q.byClient[added.client] = q.clients.PushBack(list.New())
	}
	added.element = getWaiters(q.byClient[added.client]).PushBack(added)
	q.length++
}

func (q *fairQueue) removeWaiter(removed *waiter) {
	client := q.byClient[removed.client]
	getWaiters(client).Remove(removed.element)
	removed.element = nil
	q.length--
	if getWaiters(client).Len() == 0 {
		q.clients.Remove(client)
		delete(q.byClient, removed.client)
	}
}

// popNext removes the waiter to admit next. The queue must not be empty.
func (q *fairQueue) popNext(now time.Time) *waiter {
	client := q.clients.Front()
	q.clients.MoveToBack(client)
	next := getOldest(client)
	if now.Sub(next.queuedAt) > delayTarget {
		next = getWaiters(client).Back().Value.(*waiter)
	}
	q.removeWaiter(next)
	return next
}

// popExpired removes at most maxCount waiters that are to be refused.
func (q *fairQueue) popExpired(maxCount int, now time.Time) (expired []*waiter) {
	if now.Sub(q.nonEmptySince) < burstInterval {
		return nil
	}
	for _, client := range q.byClient {
		for len(expired) < maxCount && getWaiters(client).Len() > 0 {
			oldest := getOldest(client)
			if now.Sub(oldest.queuedAt) < queueTimeout {
				break
			}
			q.removeWaiter(oldest)
			expired = append(expired, oldest)
		}
	}
	return expired
}
