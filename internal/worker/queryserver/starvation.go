package queryserver

import (
	"slices"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
)

const (
	// exemptionDelay keeps the exempt reads within workerapi.MinQueryCapacity.
	exemptionDelay = time.Duration(float64(time.Second) / workerapi.MinQueryCapacity)
	// exemptionLifetime ends the wait for a gateway that sends no further read.
	exemptionLifetime = 3 * exemptionDelay
	// maxTrackedGateways bounds the maps of starvationGuard.
	maxTrackedGateways = 4096
)

// starvationGuard exempts one read from refusals for overload, exemptionDelay after a refusal.
// It goes to the refused gateway that was served least recently. While no refused gateway waits, it goes to
// any read that follows the last served one by exemptionDelay. The leader quarantines a worker that serves no
// reporting gateway, and engine queries or a partitioned gateway could otherwise take all its capacity.
//
// A gateway that has sent no read for exemptionLifetime would miss an exemption that follows its refusal. So it
// gets the next one up to exemptionDelay early, unless a refused gateway was served less recently. It may also
// run beside an exempt read that would otherwise prevent it.
type starvationGuard struct {
	mutex sync.Mutex
	// servedAt holds the start of each gateway's last read that was exempt or finished without a refusal, by name.
	servedAt map[string]time.Duration
	// lastServedAt is the latest of those.
	lastServedAt time.Duration
	// requestedAt holds the start of each gateway's last read, by name.
	requestedAt map[string]time.Duration
	// chargedUntil grows by exemptionDelay with each exemption, so that an early one delays the next.
	chargedUntil time.Duration
	// The next exemption is available from availableAt until expiresAt, to a gateway with a servedAt of at most maxServedAt.
	availableAt, expiresAt, maxServedAt time.Duration
	// reservedUntil is the latest expiry of an exemption that follows the refusal of a gateway that is not stale.
	reservedUntil time.Duration
	// exemptStartTimes has those of the running exempt reads, in order.
	exemptStartTimes []time.Duration
}

// getBlockedUntil charges exemptionLifetime for each running exempt read, which can last for max_query_duration.
// That bounds their memory and their share of the upload limit. It requires the mutex.
func (g *starvationGuard) getBlockedUntil() (blockedUntil time.Duration) {
	for _, startedAt := range g.exemptStartTimes {
		blockedUntil = max(blockedUntil, startedAt) + exemptionLifetime
	}
	return blockedUntil
}

// getGuardedName gives one name to all gateways that are cut off from running schedulers. They report
// no read, so a turn for each would keep the reporting gateways waiting until the worker is quarantined.
func (r *response) getGuardedName() string {
	getContactAge := r.server.config.GetContactAge
	if r.request.Header.Get(workerapi.RefuseReplacedHeader) != "" && getContactAge != nil && getContactAge() < exemptionLifetime {
		return ""
	}
	return r.caller.Name
}

// startRead reports whether the read is exempt. gatewayName is the result of getGuardedName. finishRead must follow.
func (g *starvationGuard) startRead(gatewayName, callerName string, now time.Duration) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	isRare := now-g.requestedAt[gatewayName] >= exemptionLifetime
	g.requestedAt = recordLatestTime(g.requestedAt, gatewayName, now)
	isDue := isRare && now >= g.chargedUntil-exemptionDelay
	if now < g.expiresAt {
		isDue = (isDue || now >= g.availableAt) && g.servedAt[gatewayName] <= g.maxServedAt
	} else {
		isDue = isDue || now >= max(g.lastServedAt+exemptionDelay, g.chargedUntil)
	}
	if gatewayName != callerName {
		// A stale gateway's rare read takes an unused exemption. It is never early, so a reporting gateway's still can be.
		isDue = isDue || now >= max(g.requestedAt[callerName]+exemptionLifetime, g.chargedUntil, g.reservedUntil)
		g.requestedAt = recordLatestTime(g.requestedAt, callerName, now)
	}
	if !isDue {
		return false
	}
	switch blockedUntil := g.getBlockedUntil(); {
	case isRare && now < blockedUntil-exemptionLifetime:
		return false
	case !isRare && now < blockedUntil:
		if now < g.expiresAt {
			// The exemption must not expire before this gateway's next read.
			g.expiresAt = max(g.expiresAt, now+exemptionLifetime)
		}
		return false
	}
	g.exemptStartTimes, g.expiresAt = append(g.exemptStartTimes, now), 0
	g.chargedUntil = max(g.chargedUntil, now) + exemptionDelay
	g.recordServed(gatewayName, now)
	return true
}

// finishRead takes the gatewayName of startRead as name, and its now as startedAt.
func (g *starvationGuard) finishRead(r *response, name string, isRefused bool, startedAt time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if r.isExempt {
		index := slices.Index(g.exemptStartTimes, startedAt)
		g.exemptStartTimes = slices.Delete(g.exemptStartTimes, index, index+1)
	}
	if isRefused && name == r.caller.Name {
		g.reservedUntil = max(g.reservedUntil, max(startedAt+exemptionDelay, g.chargedUntil)+exemptionLifetime)
	}
	switch {
	case !isRefused:
		g.recordServed(name, startedAt)
	case startedAt >= g.expiresAt:
		g.availableAt, g.maxServedAt = max(startedAt+exemptionDelay, g.chargedUntil), g.servedAt[name]
		g.expiresAt = g.availableAt + exemptionLifetime
	default:
		g.maxServedAt = min(g.maxServedAt, g.servedAt[name])
	}
}

// recordServed requires the mutex.
func (g *starvationGuard) recordServed(gatewayName string, startedAt time.Duration) {
	g.servedAt, g.lastServedAt = recordLatestTime(g.servedAt, gatewayName, startedAt), max(g.lastServedAt, startedAt)
}

// recordLatestTime returns the updated times, or a new map if times is nil or exceeds maxTrackedGateways.
func recordLatestTime(times map[string]time.Duration, gatewayName string, startedAt time.Duration) map[string]time.Duration {
	if times == nil || len(times) > maxTrackedGateways {
		times = map[string]time.Duration{}
	}
	times[gatewayName] = max(times[gatewayName], startedAt)
	return times
}
