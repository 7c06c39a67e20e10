package baseline_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/report"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/lab/sim"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

var plannerNames = []string{"hash-ring", "hash-steps"}

// parseScenario adds text to a fleet that moves one chunk in 1 s.
func parseScenario(t *testing.T, text string) *scenario.Scenario {
	spec, err := scenario.Parse([]byte(`
duration: 40s
settle: 40s
config: {cycle: 100ms, grace_window: 4s, heartbeat_interval: 250ms, repair_delay: 3s, max_query_duration: 6s}
network_latency: 2ms
workers: [{count: 20, capacity: 50MB, download_budget: 1MB/s, operators: 10}]
datasets: [{name: history, chunks: 200, chunk_size: 1MB}]
` + text))
	require.NoError(t, err)
	return spec
}

// runPlanner checks that the run keeps the promises and leaves nothing unfinished.
func runPlanner(t *testing.T, name string, spec *scenario.Scenario, options sim.Options) *report.Report {
	var err error
	options.NewPlanner, err = sim.FindPlanner(name)
	require.NoError(t, err)
	options.MaxQueries = 1000
	result, err := sim.Run(t.Context(), spec, options)
	require.NoError(t, err)
	assert.Empty(t, result.ViolationExamples, name)
	assert.Zero(t, result.UnfinishedChanges, name)
	assert.Zero(t, result.ChunksBelowFloor, name)
	return result
}

func TestChaosScenarioConvergesDeterministically(t *testing.T) {
	for _, name := range plannerNames {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			spec, err := scenario.Load("../../../../scenarios/chaos.yaml")
			require.NoError(t, err)
			var finalState *placement.State
			first := runPlanner(t, name, spec, sim.Options{AfterStep: func(cluster sim.Inspector) error {
				finalState = cluster.State()
				return nil
			}})
			totals := finalState.Totals()
			assert.Equal(t, totals.Bytes[placement.Listed], totals.ActiveBytes(), "no download is left")
			assert.Equal(t, first.Series, runPlanner(t, name, spec, sim.Options{}).Series)
		})
	}
}

func TestPreloadedClusterMovesNothingAcrossAFailover(t *testing.T) {
	spec := parseScenario(t, "events: [{at: 5s, action: crash_schedulers, target: leader, duration: 5s}]")
	for _, name := range plannerNames {
		assert.Zero(t, runPlanner(t, name, spec, sim.Options{Scale: sim.ScaleLarge}).BytesMoved, name)
	}
}

func TestOnlyHashStepsLimitsTheQueueOfAJoiner(t *testing.T) {
	spec := parseScenario(t, "events: [{at: 1s, action: join_workers, count: 1}]")
	runJoin := func(name string) (bytesMoved, peakDownloadCount int64) {
		result := runPlanner(t, name, spec, sim.Options{Scale: sim.ScaleLarge, AfterStep: func(cluster sim.Inspector) error {
			if joiner := cluster.State().WorkerByName("worker-21"); !joiner.IsZero() {
				peakDownloadCount = max(peakDownloadCount, joiner.Usage().Count[placement.Assigned])
			}
			return nil
		}})
		return result.BytesMoved, peakDownloadCount
	}
	ringBytes, ringPeak := runJoin("hash-ring")
	stepsBytes, stepsPeak := runJoin("hash-steps")
	assert.Equal(t, ringBytes, stepsBytes, "both reach the same ideal")
	assert.Greater(t, ringPeak, int64(20))
	assert.EqualValues(t, 2, stepsPeak)
}

func TestOnlyHashStepsAvoidsALaggingWorker(t *testing.T) {
	spec := parseScenario(t, "corrections: {rate: 1/s}\nevents: [{at: 1s, action: lag_workers, count: 2, delay: 20s, duration: 30s}]")
	assert.Greater(t, runPlanner(t, "hash-ring", spec, sim.Options{Scale: sim.ScaleLarge}).CorrectionSeconds.Max, 15.0)
	assert.Less(t, runPlanner(t, "hash-steps", spec, sim.Options{Scale: sim.ScaleLarge}).CorrectionSeconds.Max, 5.0)
}
