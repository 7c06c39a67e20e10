package sim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/lab/report"
)

func runDetourScenario(t *testing.T, seed int, events string) *report.Report {
	return runScenario(t, parseText(t, fmt.Sprintf(`
seed: %d
duration: 8m
settle: 5m
network_latency: 20ms
gateways: 3
workers: [{name: standard, count: 12, capacity: 8GB, download_budget: 50GB/h}]
datasets: [{name: history, chunks: 100, chunk_size: 50MB}]
queries: {rate: 20/s}
corrections: {rate: 600/h}
events: [%s]`, seed, events)), Options{})
}

func TestWorkersThatOnlySchedulersReachServeEveryQuery(t *testing.T) {
	t.Parallel()
	for seed, workerCount := range []int{1, 4, 8, 12} {
		result := runDetourScenario(t, seed+1, fmt.Sprintf(`
  {at: 30s, action: partition_workers, from: gateways_only, count: %d, duration: 7m},
  {at: 1m, action: crash_schedulers, target: leader, duration: 20s, every: 2m, times: 3}`, workerCount))
		assertPromisesKept(t, result)
		assert.Zero(t, result.Queries.Failed, "%d workers", workerCount)
		assert.Zero(t, result.BelowFloorChunkSeconds, "%d workers", workerCount)
	}
}

func TestQueryThatHasNoDetourFailsWithoutAnExcuse(t *testing.T) {
	t.Parallel()
	result := runDetourScenario(t, 1, `
  {at: 30s, action: partition_workers, from: gateways_only, count: 12, duration: 3m},
  {at: 1m, action: crash_schedulers, target: all, duration: 90s}`)
	assert.Positive(t, result.Queries.FailedAvoidable)
}
