package sim

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/report"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

// baseScenario moves one chunk in 1 s. It ends inside the list of events.
const baseScenario = `
duration: 30s
settle: 30s
config: {cycle: 100ms, grace_window: 4s, heartbeat_interval: 250ms, repair_delay: 3s, max_query_duration: 6s}
network_latency: 2ms
gateways: 3
workers: [{count: 16, capacity: 24MB, download_budget: 1MB/s, operators: 8, query_capacity: 200/s}]
datasets: [{name: history, chunks: 48, chunk_size: 1MB}]
queries: {rate: 50/s, zipf: 1.0, long_fraction: 0.01, long_chunks: 10, long_duration: 5s}
corrections: {rate: 1/s}
events:
`

var scalesByName = map[string]Scale{"small": ScaleSmall, "large": ScaleLarge}

// buildScenario adds events to baseScenario, each at 5 s.
func buildScenario(t *testing.T, events ...string) *scenario.Scenario {
	text := baseScenario
	for _, event := range events {
		text += "  - {at: 5s, action: " + event + "}\n"
	}
	return parseText(t, text)
}

func parseText(t *testing.T, text string) *scenario.Scenario {
	spec, err := scenario.Parse([]byte(text))
	require.NoError(t, err)
	return spec
}

func loadScenario(t *testing.T, name string) *scenario.Scenario {
	spec, err := scenario.Load("../../../scenarios/" + name + ".yaml")
	require.NoError(t, err)
	return spec
}

func runScenario(t *testing.T, spec *scenario.Scenario, options Options) *report.Report {
	result, err := Run(t.Context(), spec, options)
	require.NoError(t, err)
	return result
}

func assertPromisesKept(t *testing.T, result *report.Report) {
	t.Helper()
	assert.Empty(t, result.ViolationExamples)
	assert.Zero(t, result.UnfinishedChanges)
	assert.Zero(t, result.ChunksBelowFloor)
	assert.Positive(t, result.Queries.Total)
	assert.Zero(t, result.Queries.Wrong)
	assert.LessOrEqual(t, result.MaxBudgetUse, 1.0)
	assert.LessOrEqual(t, result.MaxDiskUse, 1.0)
}

func TestSmallScenario(t *testing.T) {
	result := runScenario(t, loadScenario(t, "small"), Options{})
	assertPromisesKept(t, result)
	assert.Zero(t, result.Queries.FailedAvoidable)
	assert.Greater(t, result.CorrectionSeconds.P50, 0.9, "a chunk is ten budgets of one cycle each")
	assert.Greater(t, result.RepairSeconds.P50, 0.9)
	assert.GreaterOrEqual(t, *result.MoveAmplification, 1.0)
}

func TestChaosScenarioIsDeterministic(t *testing.T) {
	for name, scale := range scalesByName {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runChaos := func() *report.Report {
				result := runScenario(t, loadScenario(t, "chaos"), Options{Scale: scale, MaxQueries: 10_000, MaxMessageDelay: time.Millisecond})
				assertPromisesKept(t, result)
				result.WallSeconds, result.CycleSeconds = 0, report.Distribution{Count: result.CycleSeconds.Count}
				return result
			}
			assert.Equal(t, runChaos(), runChaos())
		})
	}
}

// TestEveryAction checks that each action has its effect and breaks no promise.
func TestEveryAction(t *testing.T) {
	getCorrectionTime := func(r *report.Report) float64 { return r.CorrectionSeconds.Max }
	getRepairCount := func(r *report.Report) float64 { return float64(r.RepairSeconds.Count + r.Parts.RepairSeconds.Count) }
	getFailureCount := func(r *report.Report) float64 { return float64(r.Queries.Failed) }
	getBurstCount := func(r *report.Report) float64 { return float64(r.BurstSeconds.Count) }
	getLatency := func(r *report.Report) float64 { return r.Queries.LatencySeconds.Max }
	getBytes := func(reason string) func(*report.Report) float64 {
		return func(r *report.Report) float64 { return float64(r.BytesMovedByReason[reason]) }
	}
	for _, test := range []struct {
		events    string
		getEffect func(*report.Report) float64
		// minimum is a value that the scenario does not reach without the events.
		minimum float64
	}{
		{"join_workers, count: 2", func(r *report.Report) float64 { return float64(r.JoinerFillSeconds.Count) }, 2},
		{"crash_workers, operators: 1", getRepairCount, 10},
		{"crash_workers, count: 2, select: downloading, duration: 1s", func(r *report.Report) float64 { return r.BelowFloorChunkSeconds }, 10},
		{"crash_workers, count: 2, select: hottest, duration: 1s, disk: empty", getRepairCount, 10},
		{"correct_chunks, count: 24; crash_workers, count: 4, duration: 1s, disk: old, disk_age: 1h", getRepairCount, 1},
		{"drain_workers, count: 2", getBytes("drain"), 5e6},
		{"pause_workers, count: 16, duration: 2s", getLatency, 1.5},
		{"lag_workers, count: 16, delay: 4s, duration: 10s", getCorrectionTime, 4},
		{"slow_workers, count: 16, factor: 0.1, duration: 10s", getCorrectionTime, 5},
		{"partition_workers, count: 16, from: schedulers, duration: 10s", getCorrectionTime, 5},
		{"partition_workers, count: 16, from: gateways, duration: 5s", getFailureCount, 1},
		{"partition_workers, count: 16, from: gateways, duration: 10s", getFailureCount, 50},
		{"partition_workers, count: 16, from: origin, duration: 10s", getCorrectionTime, 5},
		{"partition_workers, count: 2, from: all, duration: 10s", getBytes("repair"), 5e6},
		{"corrupt_replicas, count: 20", getRepairCount, 20},
		{"fill_disks, count: 16, duration: 10s", getCorrectionTime, 5},
		{"break_disks, count: 16, mode: hang, duration: 2s", getLatency, 1.5},
		{"break_disks, count: 2, mode: io_error, duration: 20s", getBytes("repair"), 5e6},
		{"break_disks, count: 16, mode: read_only, duration: 10s", getCorrectionTime, 5},
		{"deny_origin, count: 16, duration: 10s", getCorrectionTime, 5},
		{"forge_answers, count: 2, select: hottest, duration: 20s", getBytes("repair"), 5e6},
		{"hang_scheduler_disks, target: all, duration: 10s", getCorrectionTime, 5},
		{"correct_chunks, count: 10, atomic: true; revert_change", getBurstCount, 2},
		{"partition_gateways, count: 2, duration: 20s", getFailureCount, 1},
		{"crash_gateways, count: 1, duration: 5s", getFailureCount, 50},
		{"crash_schedulers, target: all, duration: 10s", getCorrectionTime, 5},
		{"crash_schedulers, target: leader, duration: 10s, disk: empty; pause_schedulers, target: follower, duration: 10s", getCorrectionTime, 5},
		{"crash_schedulers, target: follower, duration: 10s, disk: old, disk_age: 3s; partition_schedulers, target: leader, duration: 10s", getCorrectionTime, 5},
		{"origin_outage, duration: 15s; crash_workers, count: 1", getCorrectionTime, 10},
		{"correct_chunks, count: 10", getBurstCount, 10},
		{"correct_chunks, count: 10, atomic: true, dataset: history", getBurstCount, 1},
		{"repartition_chunks, count: 5, into: 8; repartition_chunks, count: 9, into: 3", getBurstCount, 2},
		{"append_chunks, count: 5", getBurstCount, 5},
		{"set_query_rate, rate: 1500/s; shift_popularity", getBytes("hot"), 1e6},
		{"set_query_rate, rate: 8000/s", func(r *report.Report) float64 { return float64(r.Queries.FailedOverload) }, 100},
	} {
		for name, scale := range scalesByName {
			t.Run(name+"/"+test.events, func(t *testing.T) {
				t.Parallel()
				options := Options{Scale: scale, MaxQueries: 3000}
				result := runScenario(t, buildScenario(t, strings.Split(test.events, ";")...), options)
				assertPromisesKept(t, result)
				assert.GreaterOrEqual(t, test.getEffect(result), test.minimum)
				assert.Less(t, test.getEffect(runBaseline[scale]()), test.minimum)
			})
		}
	}
}

var runBaseline = map[Scale]func() *report.Report{ScaleSmall: memoizeBaseline(ScaleSmall), ScaleLarge: memoizeBaseline(ScaleLarge)}

func memoizeBaseline(scale Scale) func() *report.Report {
	return sync.OnceValue(func() *report.Report {
		spec, err := scenario.Parse([]byte(baseScenario))
		if err != nil {
			panic(err)
		}
		result, err := Run(context.Background(), spec, Options{Scale: scale, MaxQueries: 3000})
		if err != nil {
			panic(err)
		}
		return result
	})
}

func TestSeedChangesTheRun(t *testing.T) {
	spec := buildScenario(t)
	spec.Seed++
	assert.NotEqual(t, runBaseline[ScaleSmall]().Series, runScenario(t, spec, Options{Scale: ScaleSmall, MaxQueries: 3000}).Series)
}

func TestStepClocksChangesNothing(t *testing.T) {
	result := runScenario(t, buildScenario(t, "step_clocks, role: scheduler, count: 3, offset: -1h"), Options{Scale: ScaleSmall, MaxQueries: 3000})
	assertPromisesKept(t, result)
	assert.Equal(t, runBaseline[ScaleSmall]().Series, result.Series)
}

func TestRepairUsesPeersDuringAnOriginOutage(t *testing.T) {
	result := runScenario(t, buildScenario(t, "origin_outage, duration: 25s", "crash_workers, count: 1"), Options{})
	assertPromisesKept(t, result)
	assert.Positive(t, result.RepairSeconds.Count)
	assert.Less(t, result.RepairSeconds.P50, 20.0)
}

func TestDrainedWorkerLeavesWithoutALoss(t *testing.T) {
	s := newSimulation(buildScenario(t, "drain_workers, count: 1"), Options{})
	result, err := s.run(t.Context())
	require.NoError(t, err)
	assert.Zero(t, result.BelowFloorChunkSeconds)
	for _, host := range s.workers {
		assert.Equal(t, host.isDraining, host.hasLeft, host.Name)
	}
}

func TestRunRefusesChunksThatDoNotFit(t *testing.T) {
	for scale, expected := range map[Scale]string{ScaleSmall: "initial chunks are not visible", ScaleLarge: "initial chunks do not fit"} {
		spec := buildScenario(t)
		spec.Workers[0].Capacity = 5e6
		_, err := Run(t.Context(), spec, Options{Scale: scale})
		assert.ErrorContains(t, err, expected)
	}
}

func TestRunEndsOnCancellationAndOnAStepError(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := Run(ctx, buildScenario(t), Options{})
	require.ErrorIs(t, err, context.Canceled)
	stepCount := 0
	_, err = Run(t.Context(), buildScenario(t), Options{AfterStep: func(Inspector) error {
		if stepCount++; stepCount == 5 {
			return fmt.Errorf("reached step %d", stepCount)
		}
		return nil
	}})
	require.ErrorContains(t, err, "reached step 5")
}

func TestFindPlanner(t *testing.T) {
	_, err := FindPlanner(DefaultPlanner)
	require.NoError(t, err)
	_, err = FindPlanner("fastest")
	require.ErrorContains(t, err, `unknown planner "fastest"`)
}
