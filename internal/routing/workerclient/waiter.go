package workerclient

import (
	"container/heap"
	"errors"
	"net"
	"slices"
	"time"
)

// Receiver gets the result of a Waiter. Its methods run under the pool's mutex, so
// they must not block or call the pool.
type Receiver interface {
	// TakeConnection may return false to leave the connection to the next waiter.
	TakeConnection(Exchange) bool
	HandleDialError(error)
}

// Waiter is an entry in a worker's queue for connections. It needs no goroutine,
// and leaves the queue with the first call of its Receiver.
type Waiter struct {
	Receiver Receiver
	// Rank is the start time of the query. The lowest is served first.
	Rank time.Duration
	// RedialUntil is the time before which it outlasts a dial that times out.
	RedialUntil time.Time
	// OnDialTimeout, if not nil, runs in a new goroutine when a dial times out, even after the waiter
	// has left. It runs at most once, and not after a successful dial or a later waiter with such a function.
	OnDialTimeout func()

	// worker is nil unless the waiter is at index in its heap.
	worker *workerPool
	index  int
}

// waiterHeap implements heap.Interface.
type waiterHeap []*Waiter

func (h waiterHeap) Len() int           { return len(h) }
func (h waiterHeap) Less(i, j int) bool { return h[i].Rank < h[j].Rank }

func (h waiterHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *waiterHeap) Push(value any) {
	waiter := value.(*Waiter)
	waiter.index, *h = len(*h), append(*h, waiter)
}

func (h *waiterHeap) Pop() any {
	last := len(*h) - 1
	waiter := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return waiter
}

// AddWaiter offers the waiter an idle connection, or else one that is dialed or released later.
func (p *Pool) AddWaiter(target Target, waiter *Waiter) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	worker := p.getWorker(target)
	worker.pushWaiter(waiter)
	p.offerCalls(worker)
	connection := p.popIdle(worker)
	if connection != nil {
		p.putLocked(connection, connection.idleSince)
	}
	p.startDials(worker)
}

func (w *workerPool) pushWaiter(waiter *Waiter) {
	waiter.worker = w
	if waiter.OnDialTimeout != nil {
		w.onDialTimeout = waiter.OnDialTimeout
	}
	heap.Push(&w.waiters, waiter)
	w.pool.waiterCount.Add(1)
}

func (w *workerPool) removeWaiter(index int) *Waiter {
	waiter := heap.Remove(&w.waiters, index).(*Waiter)
	waiter.worker = nil
	w.pool.waiterCount.Add(-1)
	return waiter
}

// WaiterCount returns the number of waiters at all workers.
func (p *Pool) WaiterCount() int { return int(p.waiterCount.Load()) }

// RemoveWaiter returns false if the waiter is not queued.
func (p *Pool) RemoveWaiter(waiter *Waiter) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if waiter.worker == nil {
		return false
	}
	waiter.worker.removeWaiter(waiter.index)
	return true
}

// offerExchange reports whether a waiter has taken exchange.
func (w *workerPool) offerExchange(exchange Exchange) bool {
	for len(w.waiters) > 0 {
		if w.removeWaiter(0).Receiver.TakeConnection(exchange) {
			return true
		}
	}
	return false
}

func (w *workerPool) failWaiters(failure error, now time.Time) {
	cause, isNetError := errors.AsType[net.Error](failure)
	isTimeout := isNetError && cause.Timeout()
	if isTimeout && w.onDialTimeout != nil {
		go w.onDialTimeout()
		w.onDialTimeout = nil
	}
	for _, waiter := range slices.Clone(w.waiters) {
		if !isTimeout || !now.Before(waiter.RedialUntil) {
			w.removeWaiter(waiter.index).Receiver.HandleDialError(failure)
		}
	}
}
