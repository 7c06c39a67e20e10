package admission

import (
	"context"
	"net"
	"runtime"
	"time"

	"golang.org/x/time/rate"

	"github.com/fathom-archive/chunksched/internal/transport/socket"
)

// The rates are per second and processor. None takes much more than a tenth of its time.
const (
	promptRefusalRate  = 2500
	delayedRefusalRate = 250
	connectionRate     = 300
)

// minRateShare of promptRefusalRate remains however many queries are answered.
const minRateShare = 0.125

// From congestedLengthPerProcessor queries that await a response on, a further connection only adds one.
const congestedLengthPerProcessor = 32

// congestionPollInterval is less than the shortest answers need to drain that queue.
const congestionPollInterval = 2 * time.Millisecond

// backpressure bounds the CPU time that excess load takes. A refusal costs
// a large part of what a short answer does, and a connection costs more.
type backpressure struct {
	processorCount              float64
	promptRefusals, connections *rate.Limiter
	// delayedRefusals is no rate.Limiter, to which a cancelled wait would not return its token.
	delayedRefusals *time.Ticker
}

func newBackpressure(processorCount int) backpressure {
	newRateLimiter := func(perSecond int) *rate.Limiter { return rate.NewLimiter(rate.Limit(perSecond), perSecond/2) }
	return backpressure{
		processorCount:  float64(processorCount),
		promptRefusals:  newRateLimiter(promptRefusalRate * processorCount),
		connections:     newRateLimiter(connectionRate * processorCount),
		delayedRefusals: time.NewTicker(time.Second / time.Duration(delayedRefusalRate*processorCount)),
	}
}

// observeAnswerRate lowers the rates of a gateway whose answers already free its connections often.
func (b backpressure) observeAnswerRate(perSecond float64) {
	share := max(1-perSecond/(promptRefusalRate*b.processorCount), minRateShare)
	b.promptRefusals.SetLimit(rate.Limit(share * promptRefusalRate * b.processorCount))
	// Connections are reduced later, because no timeout of the gateway bounds their wait.
	b.connections.SetLimit(rate.Limit(min(2*share, 1) * connectionRate * b.processorCount))
}

// awaitRefusal returns when a refusal may be sent. Until then, its connection sends no other request.
func (b backpressure) awaitRefusal(ctx context.Context) {
	hasToken := b.promptRefusals.Allow()
	if hasToken {
		return
	}
	select {
	case <-b.delayedRefusals.C:
	case <-ctx.Done():
	}
}

type throttledListener struct {
	net.Listener
	gate *Gate
}

// ThrottleListener limits the rate of new connections while many queries wait.
// The excess stays in the kernel's accept queue, where it costs the process nothing.
func (g *Gate) ThrottleListener(listener net.Listener) net.Listener {
	return throttledListener{listener, g}
}

func (l throttledListener) Accept() (net.Conn, error) {
	l.awaitCapacity()
	for {
		connection, err := l.Listener.Accept()
		hasTimedOut := err == nil && l.gate.isCongested() && socket.IsClosedByPeer(connection)
		if !hasTimedOut {
			return connection, err
		}
		_ = connection.Close()
	}
}

// awaitCapacity returns with a token, or once the gate is not congested.
func (l throttledListener) awaitCapacity() {
	for {
		hasToken := l.gate.backpressure.connections.Allow()
		if hasToken {
			return
		}
		// Without a yield, the whole accept queue would be taken before its first query reached the gate.
		runtime.Gosched()
		if !l.gate.isCongested() {
			return
		}
		time.Sleep(congestionPollInterval)
	}
}
