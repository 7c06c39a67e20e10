// Package workerclient keeps a gateway's HTTP/1.1 connections to workers.
//
// Package httpcodec encodes the messages. An http.Transport would pass each
// request through two more goroutines, and close the connection of a cancelled
// request (journal/data-path.md). Here the caller's goroutine does all the I/O.
package workerclient

import (
	"container/list"
	"context"
	"slices"
	"sync"
	"time"
)

const (
	maxIdlePerWorker = 128
	// maxDialsPerAddress limits the concurrent handshakes with one address. Without
	// it, a brief stall makes each waiting read pay for a handshake, which costs
	// many reads of CPU time and so prolongs the stall (journal/chaos.md).
	maxDialsPerAddress = 4
)

// Target identifies a worker. The handshake verifies Name, so no connection is
// reused for another worker that takes over Address.
type Target struct{ Name, Address string }

// Pool is safe for concurrent use.
type Pool struct {
	dial    func(Target) (*Connection, error)
	maxIdle int

	mutex   sync.Mutex
	workers map[Target]*workerPool
	// dialCounts is by address, which several names can claim.
	dialCounts map[string]int
	// idle holds every idle *Connection, the most recently used first.
	idle list.List
}

// workerPool never has both idle connections and waiters.
type workerPool struct {
	// idle is a stack, so that the load stays on few connections.
	idle []*Connection
	// waiters are served in order, by dials and by released connections alike.
	waiters   []chan dialResult
	dialCount int
}

type dialResult struct {
	connection *Connection
	err        error
}

// NewPool returns a pool of at most maxIdle idle connections. dial must limit its
// own duration: it outlives a caller that gives up, and then fills the pool.
func NewPool(maxIdle int, dial func(Target) (*Connection, error)) *Pool {
	return &Pool{dial: dial, maxIdle: maxIdle, workers: map[Target]*workerPool{}, dialCounts: map[string]int{}}
}

// TakeIdle returns an idle connection, or nil.
func (p *Pool) TakeIdle(target Target) *Connection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.takeIdleLocked(p.workers[target])
}

func (p *Pool) takeIdleLocked(worker *workerPool) *Connection {
	if worker == nil || len(worker.idle) == 0 {
		return nil
	}
	last := len(worker.idle) - 1
	connection := worker.idle[last]
	worker.idle = slices.Delete(worker.idle, last, last+1)
	p.idle.Remove(connection.idleElement)
	return connection
}

// Acquire returns an idle connection, or else the first that is dialed or
// released. It fails with the error of a dial or of ctx.
func (p *Pool) Acquire(ctx context.Context, target Target) (*Connection, error) {
	p.mutex.Lock()
	worker := p.getWorker(target)
	if connection := p.takeIdleLocked(worker); connection != nil {
		p.mutex.Unlock()
		return connection, nil
	}
	waiter := make(chan dialResult, 1)
	worker.waiters = append(worker.waiters, waiter)
	p.startDials(target, worker)
	p.mutex.Unlock()

	select {
	case result := <-waiter:
		return result.connection, result.err
	case <-ctx.Done():
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if index := slices.Index(worker.waiters, waiter); index >= 0 {
		worker.waiters = slices.Delete(worker.waiters, index, index+1)
	} else if result := <-waiter; result.connection != nil {
		p.putLocked(result.connection)
	}
	return nil, ctx.Err()
}

func (p *Pool) getWorker(target Target) *workerPool {
	worker := p.workers[target]
	if worker == nil {
		worker = new(workerPool)
		p.workers[target] = worker
	}
	return worker
}

func (w *workerPool) serveWaiter(result dialResult) bool {
	if len(w.waiters) == 0 {
		return false
	}
	w.waiters[0] <- result
	w.waiters = slices.Delete(w.waiters, 0, 1)
	return true
}

// startDials dials once for each waiter, as far as the limit allows.
func (p *Pool) startDials(target Target, worker *workerPool) {
	for worker.dialCount < len(worker.waiters) && p.dialCounts[target.Address] < maxDialsPerAddress {
		worker.dialCount++
		p.dialCounts[target.Address]++
		go p.runDial(target, worker)
	}
}

func (p *Pool) runDial(target Target, worker *workerPool) {
	connection, err := p.dial(target)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if worker.dialCount--; err != nil {
		worker.serveWaiter(dialResult{err: err})
	} else {
		connection.pool, connection.target = p, target
		p.putLocked(connection)
	}
	wasAtLimit := p.dialCounts[target.Address] == maxDialsPerAddress
	if p.dialCounts[target.Address]--; p.dialCounts[target.Address] == 0 {
		delete(p.dialCounts, target.Address)
	}
	if !wasAtLimit {
		return
	}
	for other, waiting := range p.workers {
		if other.Address == target.Address {
			p.startDials(other, waiting)
		}
	}
}

func (p *Pool) put(connection *Connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.putLocked(connection)
}

func (p *Pool) putLocked(connection *Connection) {
	worker := p.getWorker(connection.target)
	if worker.serveWaiter(dialResult{connection: connection}) {
		return
	}
	connection.idleSince, connection.idleElement = time.Now(), p.idle.PushFront(connection)
	connection.mayBeClosed = true
	if worker.idle = append(worker.idle, connection); len(worker.idle) > maxIdlePerWorker {
		p.closeOldest(worker)
	} else if p.idle.Len() > p.maxIdle {
		p.closeOldest(p.workers[p.idle.Back().Value.(*Connection).target])
	}
}

func (p *Pool) closeOldest(worker *workerPool) {
	oldest := worker.idle[0]
	worker.idle = slices.Delete(worker.idle, 0, 1)
	p.idle.Remove(oldest.idleElement)
	oldest.Abort()
}

// CloseIdle closes the idle connections to one worker.
func (p *Pool) CloseIdle(target Target) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for worker := p.workers[target]; worker != nil && len(worker.idle) > 0; {
		p.closeOldest(worker)
	}
}

// CloseExpired closes the connections that have been idle for idleTimeout, and
// frees the state of workers that are left with none.
func (p *Pool) CloseExpired(idleTimeout time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for target, worker := range p.workers {
		for len(worker.idle) > 0 && time.Since(worker.idle[0].idleSince) >= idleTimeout {
			p.closeOldest(worker)
		}
		if len(worker.idle) == 0 && len(worker.waiters) == 0 && worker.dialCount == 0 {
			delete(p.workers, target)
		}
	}
}

// Close closes the idle connections, and from then on each one that becomes idle.
func (p *Pool) Close() {
	p.mutex.Lock()
	p.maxIdle = 0
	p.mutex.Unlock()
	p.CloseExpired(0)
}
