package main

import (
	"path/filepath"
	"strings"
	"testing"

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
