package sim

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/report"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

// runAtDefaultSettings injects one event into a small fleet with small chunks.
func runAtDefaultSettings(t *testing.T, event string) *report.Report {
	spec, err := scenario.Parse([]byte(`
duration: 40s
settle: 10s
network_latency: 2ms
workers: [{count: 24, capacity: 200MB, download_budget: 2MB/s}]
datasets: [{name: history, chunks: 300, chunk_size: 250kB}]
queries: {rate: 100/s}
events: [{at: 5s, action: ` + event + `}]`))
	require.NoError(t, err)
	result := runScenario(t, spec, Options{})
	assertPromisesKept(t, result)
	return result
}

func TestChunksThatLoseEveryReplicaAreListedBeforeTheirHoldersAreSuspect(t *testing.T) {
	result := runAtDefaultSettings(t, "crash_workers, count: 12, duration: 25s")
	const expectedChunkCount = 300.0 * (12 * 11 * 10) / (24 * 23 * 22)
	assert.InDelta(t, 3, result.UnavailableChunkSeconds/expectedChunkCount, 1.5, "mean seconds without a live listed replica")
}

func TestSchedulerFaultCausesNoRepair(t *testing.T) {
	for _, action := range []string{"crash_schedulers", "pause_schedulers", "partition_schedulers"} {
		for _, target := range []string{"leader", "follower"} {
			for _, duration := range []string{"1200ms", "2s", "3500ms", "25s"} {
				event := action + ", target: " + target + ", duration: " + duration
				assert.Zero(t, runAtDefaultSettings(t, event).BytesMovedByReason["repair"], event)
			}
		}
	}
}
