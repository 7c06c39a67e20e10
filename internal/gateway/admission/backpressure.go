package admission

import (
	"net"
	"time"

	"golang.org/x/time/rate"

	"github.com/fathom-archive/chunksched/internal/transport/socket"
)

// The shedding budget bounds the CPU time that excess load takes. Its unit is one refusal.
const (
	// sheddingRatePerProcessor is the budget of a second.
	sheddingRatePerProcessor = 3000
	// refusalRatePerProcessor leaves a part of it to connections, so that a new client gets its
	// share. Further expired queries keep waiting, and so their connections send no other request.
	refusalRatePerProcessor = 2000
	refusalsPerAdjustment   = refusalRatePerProcessor / int(time.Second/adjustInterval)
	// connectionCost is that of accepting and closing a connection without TLS.
	connectionCost = 2
	// sheddingBurstPerProcessor keeps the rate if the accepting goroutine runs only every 200 ms.
	sheddingBurstPerProcessor = sheddingRatePerProcessor / 5
	// From congestedLengthPerProcessor queued queries on, a further connection only lengthens the queue.
	congestedLengthPerProcessor = 256
)

func newSheddingBudget(processorCount int) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(sheddingRatePerProcessor*processorCount), sheddingBurstPerProcessor*processorCount)
}

type throttledListener struct {
	net.Listener
	gate *Gate
}

// ThrottleListener charges new connections to the shedding budget while the queue is long.
// The excess waits in the kernel's accept queue, where it costs the process nothing.
func (g *Gate) ThrottleListener(listener net.Listener) net.Listener {
	return throttledListener{listener, g}
}

func (l throttledListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil || l.gate.QueueLength() < congestedLengthPerProcessor*l.gate.processorCount {
			return connection, err
		}
		// The query of a client that has timed out in the accept queue would count as the newest.
		if socket.IsClosedByPeer(connection) {
			_ = connection.Close()
			continue
		}
		time.Sleep(l.gate.sheddingBudget.ReserveN(time.Now(), connectionCost).Delay())
		return connection, nil
	}
}
