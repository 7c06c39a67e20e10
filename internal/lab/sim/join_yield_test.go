package sim

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The repairs take about 30 s, which is ten repair delays, and preempt the join's downloads on every worker.
func TestJoinInASmallFleetOvertakesALongRepair(t *testing.T) {
	t.Parallel()
	result := runScenario(t, parseScenario(t, `
duration: 5s
settle: 60s
workers: [{count: 16, capacity: 200MB, download_budget: 1MB/s}]
datasets: [{name: history, chunks: 480, chunk_size: 1MB}]
queries: {rate: 20/s}
events:
  - {at: 0s, action: crash_workers, count: 4}
  - {at: 2500ms, action: correct_chunks, count: 1}
`), Options{Scale: ScaleLarge})
	assertPromisesKept(t, result)
	require.Equal(t, 1, result.Parts.ChunkCount)
	require.Greater(t, result.RepairSeconds.Max, 25.0)
	assert.Positive(t, result.Parts.WholeCopySeconds.Max)
	assert.Less(t, result.Parts.WholeCopySeconds.Max, 12.0, "expected two repair delays and a few transfers")
}
