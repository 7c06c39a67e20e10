package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
)

// grace_window is twice the lowest valid value, and a round trip takes up to a third of it.
const shortGraceWindowScenario = `seed: 1
duration: 5m
config: {cycle: 400ms, heartbeat_interval: 200ms, repair_delay: 3s, grace_window: 1.2s, max_query_duration: 5s}
network_latency: 40ms
gateways: 3
workers:
  - {count: 6, capacity: 12000B, download_budget: 10000B/s, disk_rate: 200000B/s}
datasets:
  - {name: dataset-0, chunks: 1, chunk_size: 1000B, replicas: 3}
`

// requireFreshGateways runs shortGraceWindowScenario, which has no fault.
func requireFreshGateways(t *testing.T, maxMessageDelay time.Duration) {
	c, err := newRandomCluster(shortGraceWindowScenario, maxMessageDelay)
	require.NoError(t, err)
	require.NoError(t, c.start())
	require.NoError(t, c.runFor(10*time.Second))
	for c.now < c.measuredFrom+c.scenario.Duration {
		require.NoError(t, c.runFor(20*time.Millisecond))
		for _, host := range c.gateways {
			require.False(t, host.process.gateway.View().IsStale(host.process.readClock()), "%s: %s is stale without a fault", c.describeTime(), host.name)
		}
	}
}

func TestShortGraceWindowKeepsGatewaysFreshOnAFastNetwork(t *testing.T) {
	requireFreshGateways(t, 0)
}

func TestShortGraceWindowKeepsGatewaysFreshOnASlowNetwork(t *testing.T) {
	testenv.ExpectFailure(t, "is stale without a fault")
	requireFreshGateways(t, 160*time.Millisecond)
}
