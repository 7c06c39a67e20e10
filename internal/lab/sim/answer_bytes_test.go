package sim

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/lab/report"
)

// runOnThreeUplinks gives every chunk a replica on each of three workers, so no extra replica can help.
func runOnThreeUplinks(t *testing.T, keys string) *report.Report {
	return runScenario(t, parseText(t, `
duration: 1m
settle: 0s
gateways: 4
workers: [{count: 3, capacity: 1GB, download_budget: 10MB/s, uplink: 1MB/s}]
datasets: [{name: d, chunks: 4, chunk_size: 1MB}]
`+keys), Options{Scale: ScaleLarge})
}

func TestAnswersShareTheUplinks(t *testing.T) {
	half := runOnThreeUplinks(t, "queries: {rate: 15/s, response_size: 100kB}")
	assert.InDelta(t, 0.5, half.MaxUplinkUse, 0.01)
	assert.InDelta(t, 0.2, half.Queries.LatencySeconds.P50, 0.01, "100 kB at the spare 0.5 MB/s")
	assert.Zero(t, half.Queries.Failed)

	overloaded := runOnThreeUplinks(
		t,
		"queries: {rate: 60/s, timeout: 1m, mix: [{share: 1, response_size: 50kB}, {share: 1, response_size: 150kB}]}",
	)
	assert.InDelta(t, 0.5, float64(overloaded.Queries.FailedOverload)/float64(overloaded.Queries.Total), 0.05)
	assert.Zero(t, overloaded.Queries.FailedAvoidable)
}

func TestEachSiteFetchesTheNewestChunksOnce(t *testing.T) {
	const workload = `
appends: {rate: 0.3/s}
queries: {rate: 1000/s, mix: [{share: 1, response_size: 100kB, newest: 2}]}`
	result := runOnThreeUplinks(t, workload)
	// The queries ask for 100 MB/s, and the four gateways of the one site fetch 0.3 MB/s together.
	assert.InDelta(t, 0.3/3, result.MaxUplinkUse, 0.01)
	assert.Greater(t, result.Queries.Total, int64(50_000))
	assert.Zero(t, result.Queries.Failed)

	result = runOnThreeUplinks(t, workload+`
sites: [{name: east, share: 1, round_trip: {west: 1ms}}, {name: west, share: 1}]`)
	assert.InDelta(t, 0.3, result.MaxUplinkUse, 0.01, "each site fetches 0.3 MB/s, and one has a single worker")
}

func TestProviderFailsAsAWhole(t *testing.T) {
	result := runScenario(t, parseText(t, `
duration: 10s
settle: 10s
providers: [{name: large, share: 3}, {name: small, share: 1}]
workers: [{count: 40, capacity: 1GB, download_budget: 1MB/s}]
datasets: [{name: d, chunks: 400, chunk_size: 1MB}]
events: [{at: 0s, action: crash_workers, provider: large}]`), Options{Scale: ScaleLarge})
	assert.Greater(t, result.ChunksBelowFloor, 380)
	assert.Zero(
		t,
		result.UnavailableChunkSeconds,
		"42% of the chunks would have every replica at that provider by chance",
	)
}
