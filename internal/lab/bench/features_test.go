package bench_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/bench"
	"github.com/fathom-archive/chunksched/internal/lab/bench/intercept"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

const shortSettings = "config: {cycle: 200ms, grace_window: 8s, heartbeat_interval: 500ms, repair_delay: 3s, max_query_duration: 12s}"

func runFlawlessly(t *testing.T, options bench.Options, text string) *bench.Result {
	s, err := scenario.Parse([]byte(shortSettings + text))
	require.NoError(t, err)
	result, err := bench.Run(t.Context(), s, options)
	require.NoError(t, err)
	require.NoError(t, result.Report.WriteText(t.Output()))
	require.NoError(t, result.CheckFlawless())
	return result
}

func TestEditsAndRevertsMoveOnlyPatches(t *testing.T) {
	options := newOptions(t)
	options.UsesPutCommand, options.BreaksDown = true, true
	result := runFlawlessly(t, options, `
duration: 5s
settle: 4s
origin_first_byte: 20ms
sites: [{name: east, share: 1}, {name: west, share: 1}]
gateways: 2
workers: [{name: w, count: 3, capacity: 100MB, download_budget: 4MB/s}]
datasets: [{name: d, chunks: 3, chunk_size: 4MB}]
queries: {rate: 100/s}
events:
  - {at: 0s, action: correct_chunks, count: 3, atomic: true, changed_fraction: 0.02}
  - {at: 2s, action: correct_chunks, count: 1, changed_fraction: 0.01}
  - {at: 4s, action: revert_change}`)
	assert.Positive(t, result.Report.OriginBytes)
	assert.Less(t, result.Report.BytesMoved, int64(4e6), "a whole chunk was downloaded")
	kinds := result.Breakdown.Kinds
	assert.Equal(t, 2, kinds["edit"].FromSubmission.Count)
	assert.Equal(t, 1, kinds["edit"].FromCommand.Count)
	assert.Equal(t, 1, kinds["revert_change"].BySite["west"].Count)
}

func TestReadsAtASiteWithoutWorkersAreRemote(t *testing.T) {
	options := newOptions(t)
	options.BreaksDown = true
	result := runFlawlessly(t, options, `
duration: 1s
settle: 1s
sites: [{name: east, share: 1}, {name: west, share: 1}]
gateways: 2
workers: [{name: w, count: 1, capacity: 1MB, download_budget: 1MB/s}]
datasets: [{name: d, chunks: 1, chunk_size: 50kB, replicas: 1}]
queries: {rate: 200/s}`)
	east, west := result.Breakdown.Sites["east"], result.Breakdown.Sites["west"]
	assert.Zero(t, east.RemoteReads)
	assert.EqualValues(t, west.QueryLatency.Count, west.RemoteReads)
	assert.InDelta(t, 0.5, result.Report.RemoteReadFraction, 0.15)
}

func TestForgersAndDeniedWorkersCauseNoWrongOrFailedAnswer(t *testing.T) {
	t.Run("frames", func(t *testing.T) {
		t.Parallel()
		result := runWithForgers(t, "50kB", "4kB")
		for _, forgery := range intercept.Forgeries {
			assert.Positive(t, result.ForgedFrames[forgery], forgery)
		}
	})
	t.Run("HTTP", func(t *testing.T) {
		t.Parallel()
		result := runWithForgers(t, "100kB", "80kB")
		for _, forgery := range intercept.Forgeries {
			assert.Greater(t, result.ForgedAnswers[forgery], result.ForgedFrames[forgery], forgery)
		}
	})
}

func runWithForgers(t *testing.T, chunkSize, responseSize string) *bench.Result {
	// Each chunk has at most one replica on a forger, because they share an operator.
	result := runFlawlessly(t, newOptions(t), `
warmup: 1s
duration: 6s
settle: 5s
gateways: 1
workers:
  - {name: forging, count: 9, capacity: 10MB, download_budget: 2MB/s, operators: 1}
  - {name: honest, count: 4, capacity: 20MB, download_budget: 2MB/s}
datasets: [{name: d, chunks: 60, chunk_size: `+chunkSize+`}]
queries: {rate: 300/s, uncached_fraction: 1, response_size: `+responseSize+`, zipf: 0, long_fraction: 0.01, long_chunks: 10, long_duration: 1s}
events:
  - {at: 0s, action: deny_origin, count: 13, duration: 1m}
  # Otherwise the gateway would prefer them to the forgers, which are behind a proxy.
  - {at: 0s, action: slow_workers, class: honest, count: 4, factor: 0.05, duration: 2s}
  - {at: 500ms, action: forge_answers, class: forging, count: 9, duration: 5s}
  - {at: 1s, action: drain_workers, class: honest, count: 1}`)
	assert.NotNil(t, result.Report.Violations["P10"])
	assert.Positive(t, result.Report.BytesMoved)
	assert.Zero(t, result.Report.OriginBytes)
	return result
}

func TestPartsKeepEveryPromise(t *testing.T) {
	s, err := scenario.Parse([]byte(`
duration: 4s
settle: 6s
config: {cycle: 100ms, grace_window: 2s, heartbeat_interval: 250ms, repair_delay: 2s, max_query_duration: 3s}
workers: [{count: 24, capacity: 24MB, download_budget: 1MB/s}]
datasets: [{name: history, chunks: 4, chunk_size: 600kB}]
queries: {rate: 200/s, uncached_fraction: 0.9}
events:
  - {at: 500ms, action: correct_chunks, count: 1, every: 1500ms, times: 3}
  - {at: 900ms, action: crash_workers, count: 1, select: downloading}
  - {at: 2s, action: forge_answers, count: 1, duration: 2s}
`))
	require.NoError(t, err)
	result, err := bench.Run(t.Context(), s, newOptions(t))
	require.NoError(t, err)
	assert.NoError(t, result.CheckFlawless())
	assert.Positive(t, result.Report.Parts.WholeCopySeconds.Count)
	assert.Positive(t, result.Report.Parts.BytesPeak)
}

func TestSchedulersReadAnEditOnlyIfTheOriginAttestsNothing(t *testing.T) {
	for checksums, isRead := range map[string]bool{"": false, "origin_checksums: none": true} {
		t.Run(checksums, func(t *testing.T) {
			t.Parallel()
			result := runFlawlessly(t, newOptions(t), "\n"+checksums+`
allow_shrink: true
duration: 1s
settle: 4s
workers: [{count: 3, capacity: 100MB, download_budget: 10MB/s}]
datasets: [{name: d, chunks: 1, chunk_size: 1MB}]
events: [{at: 0s, action: correct_chunks, count: 1, changed_fraction: 0.01}]`)
			assert.Equal(t, isRead, result.Report.OriginCheckBytes >= 1e6, "%d bytes", result.Report.OriginCheckBytes)
		})
	}
}

func TestAnswersOfAMixPassTheUplinks(t *testing.T) {
	result := runFlawlessly(t, newOptions(t), `
duration: 6s
settle: 5s
providers: [{name: first, share: 1}, {name: second, share: 1}]
workers: [{count: 4, capacity: 500MB, download_budget: 100MB/s, uplink: 1MB/s}]
datasets:
  - {name: history, chunks: 1, chunk_size: 100MB}
  - {name: head, count: 2, chunks: 2, chunk_size: 10kB}
appends: {rate: 2/s, dataset: head}
reorganizations: {rate: 1/s, dataset: head, depth: 2}
queries:
  rate: 10/s
  timeout: 1m
  mix: [{share: 1, newest: 2, dataset: head}, {share: 1, response_size: 500kB}]`)
	assert.Positive(t, result.Report.AppendSeconds.Count)
	assert.Positive(t, result.Report.ReorganizationSeconds.Count)
	assert.Greater(t, result.Report.Queries.LatencySeconds.Max, 0.1, "500 kB take 0.17 s on all three uplinks")
}
