package admission

import (
	"context"
	"net"
	"runtime"
	"time"

	"golang.org/x/time/rate"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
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

const (
	// cpuShareInterval is the time constant of backpressure.cpuShare.
	cpuShareInterval = 250 * time.Millisecond
	// minCPUShare keeps the rates positive after a pause of the process.
	minCPUShare = 0.02
)

// backpressure bounds the CPU time that excess load takes. A refusal costs
// a large part of what a short answer does, and a connection costs more.
type backpressure struct {
	processorCount                               float64
	promptRefusals, delayedRefusals, connections *rate.Limiter
	// firstDelayed has an element while a refusal polls for a token. The others wait for it in arrival order.
	firstDelayed chan struct{}
	// cpuShare is a moving average of the part of one processor that the process can get, at most 1. Only Gate.Run uses it.
	cpuShare float64
}

func newBackpressure(processorCount int) *backpressure {
	newRateLimiter := func(perSecond int) *rate.Limiter { return rate.NewLimiter(rate.Limit(perSecond), perSecond/2) }
	return &backpressure{
		processorCount:  float64(processorCount),
		promptRefusals:  newRateLimiter(promptRefusalRate * processorCount),
		delayedRefusals: newRateLimiter(delayedRefusalRate * processorCount),
		connections:     newRateLimiter(connectionRate * processorCount),
		firstDelayed:    make(chan struct{}, 1),
		cpuShare:        1,
	}
}

// observeSleep takes a sleep of sampleInterval that has lasted for elapsed, during which the process has used cpuTime.
// An idle process wakes in time. One that is late, as under a CPU quota, has used all that it could get.
func (b *backpressure) observeSleep(elapsed, cpuTime time.Duration) {
	share := 1.0
	if elapsed > 2*sampleInterval {
		share = min(max(float64(cpuTime)/float64(elapsed), minCPUShare), 1)
	}
	b.cpuShare += (share - b.cpuShare) * min(float64(elapsed)/float64(cpuShareInterval), 1)
}

func setRate(limiter *rate.Limiter, maxRate, share float64) {
	limiter.SetLimit(rate.Limit(share * maxRate))
	limiter.SetBurst(int(maxRate / 2))
}

// setStarvedRates replaces adjustRates for a starved process.
func (b *backpressure) setStarvedRates(cpuShare float64) {
	setRate(b.promptRefusals, starvedRefusalRate*cpuShare, 1)
	setRate(b.delayedRefusals, delayedRefusalRate*cpuShare, 1)
	setRate(b.connections, connectionRate, 1)
}

// adjustRates applies cpuShare to refusals, and lowers the rates of a gateway whose answers already free its connections often.
func (b *backpressure) adjustRates(answersPerSecond float64) {
	getShare := func(processorCount float64) float64 {
		return max(1-answersPerSecond/(promptRefusalRate*processorCount), minRateShare)
	}
	availableCount := b.processorCount * b.cpuShare
	setRate(b.promptRefusals, promptRefusalRate*availableCount, getShare(availableCount))
	setRate(b.delayedRefusals, delayedRefusalRate*availableCount, 1)
	// Connections are reduced later, and not by cpuShare: the accept queue has no timeout, and is not fair between clients.
	setRate(b.connections, connectionRate*b.processorCount, min(2*getShare(b.processorCount), 1))
}

// awaitRefusal returns when a refusal may be sent. Until then, its connection sends no other request.
func (b *backpressure) awaitRefusal(ctx context.Context) {
	hasToken := b.promptRefusals.Allow()
	if hasToken {
		return
	}
	select {
	case b.firstDelayed <- struct{}{}:
		ctxtime.Poll(ctx, congestionPollInterval, func() bool { return b.delayedRefusals.Allow() || b.promptRefusals.Allow() })
		<-b.firstDelayed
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
