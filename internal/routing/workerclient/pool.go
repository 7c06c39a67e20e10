// Package workerclient keeps a gateway's connections to workers: one of package frames for
// short proofs, and a pool of HTTP/1.1 connections for all other requests.
//
// Package httpcodec encodes the messages. An http.Transport would pass each
// request through two more goroutines, and close the connection of a cancelled
// request (journal/data-path.md). Here the caller's goroutine does all the I/O.
package workerclient

import (
	"container/list"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
)

const maxIdlePerWorker = 128

// Target identifies a worker. The handshake verifies Name, so no connection is
// reused for another worker that takes over Address.
type Target struct {
	Name, Address string
	// IsShort selects the connections for proofs that are expected to fit one frame. They
	// use HTTP/1.1 too if the worker's release has no frames.
	IsShort bool
	// IsDetour selects the connections that other gateways and schedulers may forward.
	IsDetour bool
}

// Pool is safe for concurrent use.
type Pool struct {
	dial    func(Target) (*Connection, error)
	maxIdle int
	// waiterCount covers all workers.
	waiterCount atomic.Int64

	mutex   sync.Mutex
	workers map[Target]*workerPool
	// dialCounts is by address, which several names can claim.
	dialCounts map[string]int
	// idle holds every idle *Connection, the most recently used first.
	idle   list.List
	budget dialBudget
	// handshakeDuration is the latest sample of any worker, which shows the present overload.
	handshakeDuration time.Duration
}

// workerPool never has both idle connections and waiters.
type workerPool struct {
	pool   *Pool
	target Target
	// idle is a stack, so that the load stays on few connections.
	idle []*Connection
	// shared is nil unless the worker has accepted frames.Protocol.
	shared *Connection
	// busyCount is the number of connections that callers hold.
	busyCount int
	// unreplaced holds those for which no replacement has been dialed, the oldest first.
	unreplaced []*Connection
	// waiters are served by dials and by released connections alike.
	waiters waiterHeap
	dialState
}

// NewPool returns a pool of at most maxIdle idle connections. dial must limit its
// own duration: it outlives a caller that gives up, and then fills the pool.
func NewPool(maxIdle int, dial func(Target) (*Connection, error)) *Pool {
	return &Pool{dial: dial, maxIdle: maxIdle, workers: map[Target]*workerPool{}, dialCounts: map[string]int{}}
}

// TakeIdle returns a free slot or an idle connection, or nil.
func (p *Pool) TakeIdle(target Target) Exchange {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	worker := p.workers[target]
	if reserved := p.reserveCall(worker); reserved != nil {
		return reserved
	}
	connection := p.popIdle(worker)
	if connection == nil {
		return nil
	}
	worker.markBusy(connection)
	return connection
}

func (p *Pool) popIdle(worker *workerPool) *Connection {
	if worker == nil || len(worker.idle) == 0 {
		return nil
	}
	last := len(worker.idle) - 1
	connection := worker.idle[last]
	worker.idle = slices.Delete(worker.idle, last, last+1)
	p.idle.Remove(connection.idleElement)
	return connection
}

func (w *workerPool) markBusy(connection *Connection) {
	connection.busySince = time.Now()
	w.busyCount++
	if w.busyCount == 1 {
		w.progressAt = connection.busySince
	}
	w.unreplaced = append(w.unreplaced, connection)
}

// IsConnected reports whether the pool has a connection to the worker, idle or not, or is dialing one.
func (p *Pool) IsConnected(target Target) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	worker := p.workers[target]
	return worker != nil && worker.isConnected()
}

// IsInUse reports whether any caller holds a connection to the worker, or waits for one.
func (p *Pool) IsInUse(target Target) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	worker := p.workers[target]
	return worker != nil && (worker.busyCount+len(worker.waiters) > 0 || worker.shared != nil && worker.shared.multiplexer.hasCalls())
}

func (w *workerPool) isConnected() bool {
	return w.shared != nil || len(w.idle)+w.busyCount+w.dialCount > 0
}

func (p *Pool) getWorker(target Target) *workerPool {
	worker := p.workers[target]
	if worker == nil {
		worker = &workerPool{pool: p, target: target}
		p.workers[target] = worker
	}
	return worker
}

// releaseConnection takes a connection that has completed an exchange, or else is closed.
func (p *Pool) releaseConnection(connection *Connection, isReusable bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	worker, now := connection.worker, time.Now()
	worker.busyCount--
	worker.unreplaced = slices.DeleteFunc(worker.unreplaced, func(other *Connection) bool { return other == connection })
	if isReusable {
		worker.progressAt, worker.succeededAt, worker.exchangeDuration = now, now, now.Sub(connection.busySince)
		p.budget.creditExchange(now)
		p.putLocked(connection, now)
	}
	p.startDials(worker)
}

func (p *Pool) putLocked(connection *Connection, now time.Time) {
	worker := connection.worker
	if worker.offerExchange(connection) {
		worker.markBusy(connection)
		return
	}
	connection.idleSince, connection.idleElement = now, p.idle.PushFront(connection)
	connection.mayBeClosed = true
	worker.idle = append(worker.idle, connection)
	if len(worker.idle) > maxIdlePerWorker {
		p.closeOldest(worker)
	}
	p.evictExcess()
}

// evictExcess follows the addition of one connection to p.idle.
func (p *Pool) evictExcess() {
	if p.idle.Len() <= p.maxIdle {
		return
	}
	if oldest := p.idle.Back().Value.(*Connection); oldest.multiplexer != nil {
		p.closeShared(oldest.worker)
	} else {
		p.closeOldest(oldest.worker)
	}
}

func (p *Pool) closeOldest(worker *workerPool) {
	oldest := worker.idle[0]
	worker.idle = slices.Delete(worker.idle, 0, 1)
	p.idle.Remove(oldest.idleElement)
	oldest.Abort()
}

// CloseIdle closes the connections to one worker that have been idle since before limit.
func (p *Pool) CloseIdle(target Target, limit time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for worker := p.workers[target]; worker != nil && len(worker.idle) > 0 && worker.idle[0].idleSince.Before(limit); {
		p.closeOldest(worker)
	}
}

// CloseWorker closes the idle connections of the named worker, and its shared ones once their calls have ended.
func (p *Pool) CloseWorker(name string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for target, worker := range p.workers {
		if target.Name == name {
			p.closeExpired(worker, 0)
		}
	}
}

func (p *Pool) closeExpired(worker *workerPool, idleTimeout time.Duration) {
	hasExpired := func(connection *Connection, isLast bool) bool {
		if isLast && connection.IsLasting && idleTimeout > 0 {
			return time.Since(connection.idleSince) >= workerapi.LastingIdleTimeout
		}
		return time.Since(connection.idleSince) >= idleTimeout
	}
	for len(worker.idle) > 0 && hasExpired(worker.idle[0], len(worker.idle) == 1) {
		p.closeOldest(worker)
	}
	if worker.shared != nil && hasExpired(worker.shared, true) {
		p.closeShared(worker)
	}
}

// CloseExpired closes the connections that have been idle for idleTimeout, except lasting ones, and
// frees the state of workers that are left with none.
func (p *Pool) CloseExpired(idleTimeout time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for target, worker := range p.workers {
		p.closeExpired(worker, idleTimeout)
		if !worker.isConnected() && len(worker.waiters) == 0 && time.Since(worker.failedAt) >= idleTimeout {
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
