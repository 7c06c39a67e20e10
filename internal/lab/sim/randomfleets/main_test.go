package main

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/lab/sim"
)

func TestFleetsAreValidScenariosWithinTheRanges(t *testing.T) {
	for seed := range uint64(500) {
		spec, err := scenario.Parse([]byte(drawFleet(seed).formatScenario()))
		require.NoError(t, err)
		workers, dataset := spec.NewFleet().Workers, spec.Datasets[0]
		var capacity int64
		for _, worker := range workers {
			capacity += worker.Class.Capacity
		}
		fill := float64(dataset.Chunks*dataset.Replicas) * float64(dataset.ChunkSize) / float64(capacity)
		assert.InDelta(t, 0.69, fill, 0.195, "seed %d", seed)
		assert.GreaterOrEqual(t, len(workers), 5)
		assert.LessOrEqual(t, len(workers), 2000)
	}
}

func TestRunFleetsPrintsTheDistributionAndWritesTheScenario(t *testing.T) {
	o := options{fleetCount: 1, parallelism: 1, planner: sim.DefaultPlanner, outputDirectory: t.TempDir()}
	for drawFleet(o.firstSeed).workerCount > minWorkers {
		o.firstSeed++
	}
	var output strings.Builder
	require.NoError(t, runFleets(t.Context(), o, &output))
	assert.Regexp(t, `all [1-9][0-9]+ finished changes: p50 [1-9]`, output.String())
	assert.FileExists(t, filepath.Join(o.outputDirectory, drawFleet(o.firstSeed).getName()+".yaml"))
}

// Ten workers with budgets of about 16 GB/h need hours to replace one disk.
func TestRepairTimeOfASmallFleetIsNearTheBoundOfItsBudgets(t *testing.T) {
	drawn := drawFleet(5)
	spec, err := scenario.Parse([]byte(drawn.formatScenario()))
	require.NoError(t, err)
	spec.Duration = 3 * time.Hour // It includes only the first crash.
	newPlanner, err := sim.FindPlanner(sim.DefaultPlanner)
	require.NoError(t, err)
	result, err := sim.Run(t.Context(), spec, sim.Options{NewPlanner: newPlanner, Scale: sim.ScaleLarge})
	require.NoError(t, err)
	lostBytes := float64(result.RepairSeconds.Count) * drawn.chunkSize
	require.Less(t, lostBytes, drawn.classes[0].capacity)
	assert.InDelta(t, 1, result.RepairSeconds.Max/convertHours(lostBytes/drawn.budget).Seconds(), 0.25)
}
