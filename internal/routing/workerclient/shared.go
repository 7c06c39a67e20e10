package workerclient

import "time"

// This file keeps the one connection of package frames that a worker's short reads share.
// It stays in Pool.idle while it is in use, so that the limit on idle connections covers it.

// addShared closes connection if a concurrent dial has already supplied one.
func (p *Pool) addShared(connection *Connection, now time.Time) {
	worker := connection.worker
	if worker.shared != nil {
		connection.Abort()
		return
	}
	worker.shared, connection.idleSince, connection.idleElement = connection, now, p.idle.PushFront(connection)
	go connection.multiplexer.readAnswers(func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.offerCalls(worker)
		p.startDials(worker)
	})
	p.offerCalls(worker)
	p.evictExcess()
}

// reserveCall returns nil unless the worker has a shared connection with a free slot. It removes one that has failed.
func (p *Pool) reserveCall(worker *workerPool) *call {
	if worker == nil || worker.shared == nil {
		return nil
	}
	reserved, isClosed := worker.shared.multiplexer.reserveCall()
	if isClosed {
		p.closeShared(worker)
	} else if reserved != nil {
		now := time.Now()
		worker.shared.idleSince = now
		p.idle.MoveToFront(worker.shared.idleElement)
		p.budget.creditExchange(now)
	}
	return reserved
}

func (p *Pool) offerCalls(worker *workerPool) {
	for reserved := p.reserveCall(worker); reserved != nil; reserved = p.reserveCall(worker) {
		if !worker.offerExchange(reserved) {
			reserved.Release()
			return
		}
	}
}

func (p *Pool) closeShared(worker *workerPool) {
	p.idle.Remove(worker.shared.idleElement)
	worker.shared.multiplexer.closeAfterCalls()
	worker.shared = nil
	p.startDials(worker)
}
