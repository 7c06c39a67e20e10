package memorybudget

import (
	"cmp"
	"slices"
	"time"
)

// Queue orders the callers that poll for a large reservation, so that later ones cannot take the memory
// in smaller pieces. The first scope of a caller is its share of the last. It is safe for concurrent use.
type Queue struct {
	// budget.mutex guards the other fields.
	budget *Budget
	// waiters are sorted by ticket.
	waiters    []waiter
	lastTicket uint64
	progressAt time.Time
}

type waiter struct {
	ticket uint64
	share  Scope
}

// GetQueue returns the queue of the reservations whose last scope is total.
func (b *Budget) GetQueue(total Scope) *Queue {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.queues == nil {
		b.queues = map[Scope]*Queue{}
	}
	if b.queues[total] == nil {
		b.queues[total] = &Queue{budget: b}
	}
	return b.queues[total]
}

// AddWaiter returns the waiter's ticket. formerTicket is 0, or that of an earlier wait whose position it keeps.
func (q *Queue) AddWaiter(share Scope, formerTicket uint64) uint64 {
	q.budget.mutex.Lock()
	defer q.budget.mutex.Unlock()
	if len(q.waiters) == 0 {
		q.progressAt = time.Now()
	}
	q.lastTicket++
	added := waiter{cmp.Or(formerTicket, q.lastTicket), share}
	index, _ := slices.BinarySearchFunc(q.waiters, added, func(a, b waiter) int { return cmp.Compare(a.ticket, b.ticket) })
	q.waiters = slices.Insert(q.waiters, index, added)
	return added.ticket
}

// RemoveWaiter undoes AddWaiter.
func (q *Queue) RemoveWaiter(ticket uint64) {
	q.budget.mutex.Lock()
	defer q.budget.mutex.Unlock()
	q.waiters = slices.DeleteFunc(q.waiters, func(other waiter) bool { return other.ticket == ticket })
}

// HasPrecedingWaiter reports whether a caller must leave the free memory to another. ticket 0 follows all
// others. A waiter whose share holds more than the caller's does not count, since that share may be exhausted.
func (q *Queue) HasPrecedingWaiter(share Scope, ticket uint64) bool {
	q.budget.mutex.Lock()
	defer q.budget.mutex.Unlock()
	return slices.ContainsFunc(q.waiters, func(other waiter) bool {
		return (ticket == 0 || other.ticket < ticket) && q.budget.reservedBytes[other.share] <= q.budget.reservedBytes[share]
	})
}

// RecordProgress tells the waiters that a holder of memory has advanced.
func (q *Queue) RecordProgress() {
	q.budget.mutex.Lock()
	defer q.budget.mutex.Unlock()
	q.progressAt = time.Now()
}

// GetStallDuration returns the time since RecordProgress, or since the queue was last empty.
func (q *Queue) GetStallDuration() time.Duration {
	q.budget.mutex.Lock()
	defer q.budget.mutex.Unlock()
	return time.Since(q.progressAt)
}
