package admission

import (
	"context"
	"net"
	"time"

	"golang.org/x/time/rate"

	"github.com/fathom-archive/chunksched/internal/transport/socket"
)

// The rates are per second and processor. None takes much more than a tenth of its time.
const (
	// Refusals are sent at once as long as they and the answers stay below responseRate.
	responseRate       = 2500
	delayedRefusalRate = 250
	connectionRate     = 400
)

// From congestedLengthPerProcessor queries that await a response on, a further connection only adds one.
const congestedLengthPerProcessor = 32

// backpressure bounds the CPU time that excess load takes. A refusal costs
// a large part of what a short answer does, and a connection costs more.
type backpressure struct {
	responses, connections *rate.Limiter
	// delayedRefusals is no rate.Limiter, to which a cancelled wait would not return its token.
	delayedRefusals *time.Ticker
}

func newBackpressure(processorCount int) backpressure {
	newRateLimiter := func(perSecond int) *rate.Limiter { return rate.NewLimiter(rate.Limit(perSecond), perSecond/2) }
	return backpressure{
		responses:       newRateLimiter(responseRate * processorCount),
		connections:     newRateLimiter(connectionRate * processorCount),
		delayedRefusals: time.NewTicker(time.Second / time.Duration(delayedRefusalRate*processorCount)),
	}
}

// chargeAnswers leaves a debt of at most one burst.
func (b backpressure) chargeAnswers(answerCount int, now time.Time) {
	burst := b.responses.Burst()
	b.responses.ReserveN(now, min(answerCount, burst, burst+int(b.responses.TokensAt(now))))
}

// awaitRefusal returns when a refusal may be sent. Until then, its connection sends no other request.
func (b backpressure) awaitRefusal(ctx context.Context) {
	hasToken := b.responses.Allow()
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
	for {
		connection, err := l.Listener.Accept()
		if err != nil || l.gate.QueueLength() < congestedLengthPerProcessor*l.gate.processorCount {
			return connection, err
		}
		// Its client has timed out in the accept queue.
		if socket.IsClosedByPeer(connection) {
			_ = connection.Close()
			continue
		}
		time.Sleep(l.gate.backpressure.connections.Reserve().Delay())
		return connection, nil
	}
}
