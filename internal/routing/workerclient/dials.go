package workerclient

import (
	"cmp"
	"slices"
	"time"
)

// A handshake costs the CPU time of several reads, so a dial for each waiting read
// prolongs the overload that made it wait (journal/worker-connections.md).
const (
	// maxDialsPerAddress limits the concurrent dials to one address, unless a distant worker there has more connections.
	maxDialsPerAddress = 4
	// redialInterval separates the dials to a worker whose last dial failed.
	redialInterval = 50 * time.Millisecond
	// longExchangeHandshakes is the duration of an exchange, in handshakes, from which
	// a new connection comes sooner than a released one. Such a dial ignores the budget.
	longExchangeHandshakes = 3
	// minLongExchange keeps the scheduling delays of a busy process from counting as that.
	minLongExchange = 250 * time.Millisecond
	// maxNetworkWait is the time that round trips alone may keep a worker's waiters
	// queued. A longer queue lacks connections, not CPU time, and ignores the budget.
	maxNetworkWait = 150 * time.Millisecond
	// From minDistantRoundTrip on, a handshake's CPU time is under a fortieth of a round trip,
	// so the waiters may queue for only half a round trip.
	minDistantRoundTrip = 20 * time.Millisecond
	// initialHandshakeDuration is assumed until a handshake has completed.
	initialHandshakeDuration = time.Second
)

// dialState decides when the waiters of one worker get another dial.
type dialState struct {
	dialCount int
	// succeededAt is the end of the last successful dial or exchange.
	dialedAt, failedAt, succeededAt time.Time
	// progressAt is the end of the last exchange, or else the start of the wait for one.
	progressAt time.Time
	// These are the latest samples.
	handshakeDuration, exchangeDuration time.Duration
	// roundTrip is the shortest sample, or zero.
	roundTrip time.Duration
	// isUnreachable is true from a failed dial until a successful one.
	isUnreachable bool
	hasTimer      bool
	// lacksFrames is true if the last handshake selected HTTP/1.1.
	lacksFrames bool
	// onDialTimeout is the latest Waiter.OnDialTimeout that may still run, or nil.
	onDialTimeout func()
}

// startDials dials at most once for each waiter, as far as the limits allow.
func (p *Pool) startDials(worker *workerPool) {
	for worker.dialCount < min(len(worker.waiters), worker.getMaxDialCount()) {
		now := time.Now()
		if !p.mayDial(worker, now) {
			p.scheduleDials(worker)
			return
		}
		if !worker.isConnected() {
			worker.progressAt, worker.handshakeDuration, worker.exchangeDuration = now, initialHandshakeDuration, 0
		}
		if p.hasStalledConnection(worker, now) {
			worker.unreplaced = slices.Delete(worker.unreplaced, 0, 1)
		} else if !worker.isUnreachable {
			p.budget.chargeDial(now)
		}
		worker.dialedAt = now
		worker.dialCount++
		p.dialCounts[worker.target.Address]++
		go p.runDial(worker, now)
	}
}

func (p *Pool) mayDial(worker *workerPool, now time.Time) bool {
	switch {
	case worker.shared != nil, p.dialCounts[worker.target.Address] >= worker.getMaxDialCount():
		return false
	case worker.isUnreachable:
		return now.Sub(worker.dialedAt) >= redialInterval
	case !worker.isConnected():
		return true
	case worker.target.IsShort && !worker.lacksFrames:
		// One connection will serve all waiters, unless its dial is stalled.
		return now.Sub(worker.dialedAt) >= initialHandshakeDuration
	case time.Duration(len(worker.waiters))*worker.roundTrip > time.Duration(worker.busyCount+worker.dialCount)*worker.getMaxNetworkWait():
		return true
	}
	expectedWait := max(worker.exchangeDuration, now.Sub(worker.progressAt))
	return expectedWait >= p.getLongExchange(worker) || p.hasStalledConnection(worker, now) || p.budget.hasToken(now)
}

// getMaxDialCount lets the connections to a distant worker double with each handshake.
func (w *workerPool) getMaxDialCount() int {
	if w.roundTrip >= minDistantRoundTrip && !w.isUnreachable {
		return max(maxDialsPerAddress, w.busyCount)
	}
	return maxDialsPerAddress
}

func (w *workerPool) getMaxNetworkWait() time.Duration {
	if w.roundTrip >= minDistantRoundTrip {
		return min(w.roundTrip/2, maxNetworkWait)
	}
	return maxNetworkWait
}

func (p *Pool) getLongExchange(worker *workerPool) time.Duration {
	return max(minLongExchange, longExchangeHandshakes*max(worker.handshakeDuration, p.handshakeDuration))
}

// hasStalledConnection reports whether a slow client or engine holds a connection. Each is replaced
// once without a token, or such queries would take connections faster than the budget adds them.
func (p *Pool) hasStalledConnection(worker *workerPool, now time.Time) bool {
	return len(worker.unreplaced) > 0 && now.Sub(worker.unreplaced[0].busySince) >= p.getLongExchange(worker)
}

func (p *Pool) scheduleDials(worker *workerPool) {
	if worker.hasTimer {
		return
	}
	worker.hasTimer = true
	time.AfterFunc(redialInterval, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		worker.hasTimer = false
		p.startDials(worker)
	})
}

func (p *Pool) runDial(worker *workerPool, startedAt time.Time) {
	connection, err := p.dial(worker.target)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	worker.dialCount--
	p.dialCounts[worker.target.Address]--
	if p.dialCounts[worker.target.Address] == 0 {
		delete(p.dialCounts, worker.target.Address)
	}
	now := time.Now()
	if err != nil {
		worker.recordFailure(err, startedAt, now)
	} else {
		connection.pool, connection.worker = p, worker
		p.handshakeDuration = connection.handshakeDuration
		worker.recordHandshake(connection, now)
		if worker.lacksFrames = connection.multiplexer == nil; worker.lacksFrames {
			p.putLocked(connection, now)
		} else {
			p.addShared(connection, now)
		}
	}
	p.startDials(worker)
}

func (w *workerPool) recordHandshake(connection *Connection, now time.Time) {
	w.handshakeDuration, w.succeededAt = connection.handshakeDuration, now
	w.roundTrip = min(cmp.Or(w.roundTrip, connection.roundTrip), connection.roundTrip)
	w.isUnreachable, w.onDialTimeout = false, nil
}

// recordFailure fails every waiter, unless the worker has answered since the dial started.
func (w *workerPool) recordFailure(err error, startedAt, now time.Time) {
	w.failedAt, w.isUnreachable = now, true
	if w.succeededAt.After(startedAt) {
		return
	}
	w.failWaiters(err, now)
}
