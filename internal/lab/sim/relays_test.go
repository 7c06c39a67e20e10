package sim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/lab/report"
)

func TestFleetWithHalfBehindNATKeepsItsCorrectionTimeWhileRelaysCrash(t *testing.T) {
	t.Parallel()
	runFleet := func(isBehindNAT bool) *report.Report {
		result := runScenario(t, parseText(t, fmt.Sprintf(`
duration: 10m
settle: 5m
config: {grace_window: 30s, max_query_duration: 1m}
network_latency: 20ms
gateways: 4
workers:
  - {name: public, count: 30, capacity: 8GB, download_budget: 50GB/h}
  - {name: home, count: 30, capacity: 8GB, download_budget: 50GB/h, behind_nat: %t}
datasets: [{name: history, chunks: 200, chunk_size: 200MB}]
queries: {rate: 50/s, long_fraction: 0.01, long_chunks: 10, long_duration: 30s}
churn: {joins: 30/h, restarts: 30/h, restart_downtime: 20s}
corrections: {rate: 600/h}
events: [{at: 30s, action: crash_gateways, count: 2, duration: 20s, every: 1m, times: 9}]`, isBehindNAT)), Options{})
		assertPromisesKept(t, result)
		assert.Zero(t, result.Queries.FailedAvoidable)
		return result
	}
	direct, relayed := runFleet(false), runFleet(true)
	assert.Less(t, relayed.CorrectionSeconds.P50, 1.2*direct.CorrectionSeconds.P50)
	assert.Greater(t, relayed.Queries.LatencySeconds.P99, direct.Queries.LatencySeconds.P99, "some reads pass through relays")
}
