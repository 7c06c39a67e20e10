package faults

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

func parseFleetScenario(t *testing.T, events string) *scenario.Scenario {
	s, err := scenario.Parse([]byte(`
duration: 1m
gateways: 16
workers:
  - {name: large, count: 900, capacity: 1MB, download_budget: 1MB/s, operators: 180}
  - {name: small, count: 50, capacity: 1MB, download_budget: 1MB/s}
datasets: [{name: d, chunks: 1, chunk_size: 1kB}]
events: [` + events + `]`))
	require.NoError(t, err)
	return s
}

func TestOnlyCandidatesOfAFaultAreProxied(t *testing.T) {
	const slow = "{at: 10s, action: slow_workers, factor: 0.1, duration: 1s, "
	for events, expected := range map[string]struct{ ports, controlStreams int }{
		slow + "count: 10}": {10, 0},
		slow + "count: 1, class: small, select: hottest}":                         {50, 0},
		slow + "operators: 2, class: large}":                                      {10, 0},
		"{at: 10s, action: lag_workers, count: 7, delay: 1s, duration: 1s}":       {0, 7},
		"{at: 10s, action: partition_workers, count: 3, from: all, duration: 1s}": {3, 3},
		"{at: 10s, action: pause_workers, count: 10, duration: 1s}":               {0, 0},
	} {
		s := parseFleetScenario(t, events)
		network, err := NewNetwork(s)
		require.NoError(t, err)
		t.Cleanup(network.Close)
		const address = "127.0.0.1:1"
		ports, controlStreams := map[string]bool{address: true}, map[string]bool{address: true}
		for _, worker := range s.NewFleet().Workers {
			network.addWorker(worker)
			node := &localcluster.Node{NodeSpec: localcluster.NodeSpec{Role: localcluster.RoleWorker, Name: worker.Name}, Address: address}
			advertised, err := network.AdvertiseWorker(node)
			require.NoError(t, err)
			route, err := network.RouteToScheduler(node, &localcluster.Node{Address: address})
			require.NoError(t, err)
			ports[advertised], controlStreams[route] = true, true
		}
		assert.Equal(t, expected.ports, len(ports)-1, events)
		assert.Equal(t, expected.controlStreams, len(controlStreams)-1, events)
	}
}

func TestCandidatesSufficeWhicheverWorkersLeave(t *testing.T) {
	s := parseFleetScenario(t, "{at: 1s, action: crash_workers, count: 30}, {at: 10s, action: forge_answers, count: 15, class: small, duration: 1s}")
	candidates := planCandidates(s, 100).forgers
	assert.GreaterOrEqual(t, len(candidates), 45)
	for worker := range candidates {
		assert.GreaterOrEqual(t, worker, 900, "worker %d is of another class", worker)
	}
}

func TestSelectionByStateStaysWithinTheDescriptorLimit(t *testing.T) {
	s := parseFleetScenario(t, "{at: 10s, action: slow_workers, factor: 0.1, duration: 1s, count: 5, select: downloading}")
	assert.InDelta(t, 105, len(planCandidates(s, 100).data), 5)
}
