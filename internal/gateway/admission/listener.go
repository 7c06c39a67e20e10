package admission

import (
	"net"
	"time"

	"golang.org/x/time/rate"
)

const (
	// From congestedLengthPerProcessor queued queries on, a further connection only lengthens the queue.
	congestedLengthPerProcessor = 256
	// acceptRatePerProcessor, in connections a second, takes under a tenth of a processor
	// without TLS. It is not zero, so that a new client still gets its fair share.
	acceptRatePerProcessor = 500
	// acceptBurstPerProcessor keeps that rate if the accepting goroutine runs only every 200 ms.
	acceptBurstPerProcessor = 100
)

type throttledListener struct {
	net.Listener
	gate    *Gate
	limiter *rate.Limiter
}

// ThrottleListener limits the rate of new connections while the queue is long. The
// others wait in the kernel's accept queue, where they cost the process nothing.
func (g *Gate) ThrottleListener(listener net.Listener) net.Listener {
	limit := rate.Limit(acceptRatePerProcessor * g.processorCount)
	return &throttledListener{listener, g, rate.NewLimiter(limit, acceptBurstPerProcessor*g.processorCount)}
}

func (l *throttledListener) Accept() (net.Conn, error) {
	if l.gate.QueueLength() >= congestedLengthPerProcessor*l.gate.processorCount {
		time.Sleep(l.limiter.Reserve().Delay())
	}
	return l.Listener.Accept()
}
