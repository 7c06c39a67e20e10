package sim

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
)

// testRead is one gatewaycore.TestRead.
type testRead struct {
	gatewaycore.TestRead
	gateway  *gatewayProcess
	host     *workerHost
	deadline time.Duration
}

func (p *gatewayProcess) StartTestRead(test gatewaycore.TestRead) {
	(&testRead{TestRead: test, gateway: p, host: p.s.workersByName[test.Worker.Name], deadline: p.s.now + test.Timeout}).pollWorker()
}

// pollWorker waits for a paused process or a hanging disk. A saturated worker answers after one read of each gateway.
func (t *testRead) pollWorker() {
	s, host := t.gateway.s, t.host
	found, hasPath := host.findPath(t.gateway.site, t.Worker.ListRelays)
	result, delay := gatewaycore.TestFailed, s.getRoundTrip(t.gateway.site, host.Site)+2*found.extraDelay
	switch {
	case host.process == nil || !hasPath || host.needsDetour() || s.now < host.gatewaysCutUntil || s.areSitesPartitioned(t.gateway.site, host.Site):
		result = gatewaycore.TestNotMade
	case s.now >= t.deadline || host.isForging() || host.refusesGateways:
	case host.process.isPaused() || host.isDiskHanging():
		t.gateway.runAfter(s.settings.HeartbeatInterval, t.pollWorker)
		return
	default:
		if load := s.load.getLoad(host); load.acceptance < 1 {
			// The reads before it are cancelled at their attempt timeout.
			delay += min(convertSeconds(float64(len(s.gateways))/load.capacity), s.settings.AttemptTimeout())
		}
		if _, isIntact := host.process.readFile(t.Chunk.Version); isIntact {
			result = gatewaycore.TestPassed
		}
		host.process.armTimer()
	}
	t.gateway.runAfter(delay, func() { t.gateway.gateway.TestReadFinished(t.Worker.ID, result, t.gateway.readClock()) })
}
