package admission

import (
	"container/list"
	"time"

	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
)

// waiter is a queued query.
type waiter struct {
	slot     *Slot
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
}

func getWaiters(client *list.Element) *list.List { return client.Value.(*list.List) }

func getOldest(client *list.Element) *waiter { return getWaiters(client).Front().Value.(*waiter) }

func (q *fairQueue) pushWaiter(added *waiter) {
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
func (q *fairQueue) popNext(isNewestFirst bool) *waiter {
	client := q.clients.Front()
	q.clients.MoveToBack(client)
	next := getOldest(client)
	if isNewestFirst {
		next = getWaiters(client).Back().Value.(*waiter)
	}
	q.removeWaiter(next)
	return next
}

func (q *fairQueue) getMeanLength() int { return q.length / max(q.clients.Len(), 1) }

// popQueuedBefore removes at most maxCount waiters, of the clients that have more than exemptLength.
func (q *fairQueue) popQueuedBefore(limit time.Time, exemptLength, maxCount int) (expired []*waiter) {
	for _, client := range q.byClient {
		if getWaiters(client).Len() <= exemptLength {
			continue
		}
		for len(expired) < maxCount && getWaiters(client).Len() > 0 {
			oldest := getOldest(client)
			if !oldest.queuedAt.Before(limit) {
				break
			}
			q.removeWaiter(oldest)
			expired = append(expired, oldest)
		}
	}
	return expired
}
