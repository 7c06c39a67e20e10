package scan

import (
	"container/list"
	"context"
	"sync"
)

// maxShortStreak is the number of slices that short scans get in a row while a long one waits.
const maxShortStreak = 3

// Processors limits the number of goroutines that compute for scans at once. Short scans get
// most slices, and the clients of each class take turns. It is safe for concurrent use.
type Processors struct {
	mutex                     sync.Mutex
	freeCount, shortStreak    int
	shortWaiters, longWaiters waiterQueue
}

// waiterQueue serves its clients round-robin, and the waiters of each in order.
type waiterQueue struct {
	// clients has the keys of waitersByClient, the next one first.
	clients []string
	// A list has channels, and may be empty after a cancellation.
	waitersByClient map[string]*list.List
}

func (q *waiterQueue) getWaiters(client string) *list.List {
	if q.waitersByClient[client] == nil {
		q.waitersByClient[client], q.clients = list.New(), append(q.clients, client)
	}
	return q.waitersByClient[client]
}

// wakeNext reports whether there was a waiter.
func (q *waiterQueue) wakeNext() bool {
	for len(q.clients) > 0 {
		client := q.clients[0]
		q.clients = q.clients[1:]
		if waiters := q.waitersByClient[client]; waiters.Len() > 0 {
			close(waiters.Remove(waiters.Front()).(chan struct{}))
			q.clients = append(q.clients, client)
			return true
		}
		delete(q.waitersByClient, client)
	}
	return false
}

// NewProcessors leaves a quarter of processorCount, and at least one of two, to other work.
func NewProcessors(processorCount int) *Processors {
	p := &Processors{freeCount: max(1, processorCount*3/4)}
	p.shortWaiters.waitersByClient, p.longWaiters.waitersByClient = map[string]*list.List{}, map[string]*list.List{}
	return p
}

// RunInTurn calls work once it is the turn of client, and holds one processor until work returns.
func (p *Processors) RunInTurn(ctx context.Context, client string, isShort bool, work func() error) error {
	if err := p.acquire(ctx, client, isShort); err != nil {
		return err
	}
	defer p.release()
	return work()
}

func (p *Processors) acquire(ctx context.Context, client string, isShort bool) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	p.mutex.Lock()
	if p.freeCount > 0 {
		p.freeCount--
		p.mutex.Unlock()
		return nil
	}
	queue, granted := &p.longWaiters, make(chan struct{})
	if isShort {
		queue = &p.shortWaiters
	}
	waiters := queue.getWaiters(client)
	element := waiters.PushBack(granted)
	p.mutex.Unlock()
	select {
	case <-granted:
		return nil
	case <-ctx.Done():
	}
	p.mutex.Lock()
	waiters.Remove(element)
	p.mutex.Unlock()
	select {
	case <-granted:
		p.release()
	default:
	}
	return ctx.Err()
}

func (p *Processors) release() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.shortStreak < maxShortStreak && p.shortWaiters.wakeNext() {
		p.shortStreak++
		return
	}
	if p.shortStreak = 0; !p.longWaiters.wakeNext() && !p.shortWaiters.wakeNext() {
		p.freeCount++
	}
}
