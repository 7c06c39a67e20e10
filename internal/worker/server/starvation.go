package server

import (
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
)

const (
	// exemptionDelay keeps the exempt reads within workerapi.MinQueryCapacity.
	exemptionDelay = time.Duration(float64(time.Second) / workerapi.MinQueryCapacity)
	// exemptionLifetime ends the wait for a gateway that sends no further read.
	exemptionLifetime = 3 * exemptionDelay
	// maxTrackedGateways bounds starvationGuard.servedAt.
	maxTrackedGateways = 4096
)

// starvationGuard exempts one read from refusals for overload, exemptionDelay after a refusal.
// It goes to the refused gateway that was served least recently. While no refused gateway waits, it goes to
// any read that follows the last served one by exemptionDelay. The leader quarantines a worker that serves no
// reporting gateway, and engine queries or a partitioned gateway could otherwise take all its capacity.
type starvationGuard struct {
	mutex sync.Mutex
	// servedAt holds the start of each gateway's last read that was exempt or finished without a refusal, by name.
	servedAt map[string]time.Duration
	// lastServedAt is the latest of those.
	lastServedAt time.Duration
	// The next exemption is available from availableAt until expiresAt, to a gateway with a servedAt of at most maxServedAt.
	availableAt, expiresAt, maxServedAt time.Duration
	// The running exempt read prevents the next until blockedUntil. It can last for max_query_duration.
	blockedUntil time.Duration
}

// startRead reports whether the read is exempt. finishRead must follow.
func (g *starvationGuard) startRead(gatewayName string, now time.Duration) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	isDue := now-g.lastServedAt >= exemptionDelay
	if now < g.expiresAt {
		isDue = now >= g.availableAt && g.servedAt[gatewayName] <= g.maxServedAt
	}
	if !isDue || now < g.blockedUntil {
		return false
	}
	g.blockedUntil, g.expiresAt = now+exemptionLifetime, 0
	g.recordServed(gatewayName, now)
	return true
}

// finishRead takes the now of startRead as startedAt.
func (g *starvationGuard) finishRead(r *response, isRefused bool, startedAt time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if r.isExempt && g.blockedUntil == startedAt+exemptionLifetime {
		g.blockedUntil = 0
	}
	name := r.caller.Name
	switch {
	case !isRefused:
		g.recordServed(name, startedAt)
	case startedAt >= g.expiresAt:
		g.availableAt, g.maxServedAt = startedAt+exemptionDelay, g.servedAt[name]
		g.expiresAt = g.availableAt + exemptionLifetime
	default:
		g.maxServedAt = min(g.maxServedAt, g.servedAt[name])
	}
}

// recordServed requires the mutex.
func (g *starvationGuard) recordServed(gatewayName string, startedAt time.Duration) {
	if g.servedAt == nil || len(g.servedAt) > maxTrackedGateways {
		g.servedAt = map[string]time.Duration{}
	}
	g.servedAt[gatewayName], g.lastServedAt = max(g.servedAt[gatewayName], startedAt), max(g.lastServedAt, startedAt)
}
