package admission

import (
	"net"
	"time"

	"golang.org/x/time/rate"

	"github.com/fathom-archive/chunksched/internal/transport/socket"
)

const (
	// responseRatePerProcessor is the number of responses a second that refusals make up for
	// when answers are fewer. It reaches each of the most connections in about 10 s.
	responseRatePerProcessor = 3600
	// minBudgetPerProcessor takes about a tenth of a processor.
	minBudgetPerProcessor = 800
	// refusalShare leaves a part of the budget to connections, so that a new client is served too.
	// Further expired queries keep waiting, and so their connections send no other request.
	refusalShare = 0.6
	// connectionCost is that of accepting and closing a connection without TLS.
	connectionCost = 2
	// budgetBurstPerProcessor keeps the rates if the goroutines that spend them run only every 300 ms.
	budgetBurstPerProcessor = 700
	// From congestedLengthPerProcessor queued queries on, a further connection only lengthens the queue.
	congestedLengthPerProcessor = 256
)

// sheddingBudget bounds the CPU time that excess load takes. Its unit is one refusal.
type sheddingBudget struct {
	processorCount int
	// refusals is a part of total.
	total, refusals *rate.Limiter
	observedAt      time.Time
}

func newSheddingBudget(processorCount int) *sheddingBudget {
	limit, burst := rate.Limit(responseRatePerProcessor*processorCount), budgetBurstPerProcessor*processorCount
	return &sheddingBudget{processorCount: processorCount, total: rate.NewLimiter(limit, burst), refusals: rate.NewLimiter(refusalShare*limit, burst)}
}

// observeAdmissions takes the count since the previous call.
func (b *sheddingBudget) observeAdmissions(admissionCount int, now time.Time) {
	processors := float64(b.processorCount)
	admissionRate := float64(admissionCount) / now.Sub(b.observedAt).Seconds()
	limit := rate.Limit(max(responseRatePerProcessor*processors-admissionRate, minBudgetPerProcessor*processors))
	b.total.SetLimitAt(now, limit)
	b.refusals.SetLimitAt(now, refusalShare*limit)
	b.observedAt = now
}

func (b *sheddingBudget) getRefusalAllowance(now time.Time) int { return int(b.refusals.TokensAt(now)) }

func (b *sheddingBudget) chargeRefusals(refusalCount int, now time.Time) {
	b.refusals.ReserveN(now, refusalCount)
	b.total.ReserveN(now, refusalCount)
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
		time.Sleep(l.gate.budget.total.ReserveN(time.Now(), connectionCost).Delay())
		return connection, nil
	}
}
