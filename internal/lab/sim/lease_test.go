package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
)

// grace_window is twice the lowest valid value, and a round trip takes up to a third of it.
const shortGraceWindowScenario = `seed: %d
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
// The duration of a renewal differs by a quarter between seeds.
func requireFreshGateways(t *testing.T, maxMessageDelay time.Duration) {
	for seed := 1; seed <= 5; seed++ {
		requireFreshGatewaysWithSeed(t, seed, maxMessageDelay)
	}
}

func requireFreshGatewaysWithSeed(t *testing.T, seed int, maxMessageDelay time.Duration) {
	c, err := newRandomCluster(fmt.Sprintf(shortGraceWindowScenario, seed), maxMessageDelay)
	require.NoError(t, err)
	require.NoError(t, c.start())
	require.NoError(t, c.runFor(10*time.Second))
	for c.now < c.measuredFrom+c.scenario.Duration {
		require.NoError(t, c.runFor(20*time.Millisecond))
		for _, host := range c.gateways {
			require.False(t, host.process.gateway.View().IsStale(host.process.readClock()), "seed %d, %s: %s is stale without a fault", seed, c.describeTime(), host.name)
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
