package bench_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/bench"
	"github.com/fathom-archive/chunksched/internal/lab/checker"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

func TestSmallScenarioKeepsEveryPromise(t *testing.T) {
	s, err := scenario.Load("../../../scenarios/small.yaml")
	require.NoError(t, err)
	var history bytes.Buffer
	options := newOptions(t)
	options.History = &history
	result, err := bench.Run(t.Context(), s, options)
	require.NoError(t, err)
	figures := result.Report
	require.NoError(t, figures.WriteText(t.Output()))

	assert.NoError(t, result.CheckFlawless())
	assert.Zero(t, figures.Queries.Wrong)
	for _, promise := range checker.Promises[:8] {
		assert.NotNil(t, figures.Violations[promise], "%s was not checked", promise)
	}
	assert.NotNil(t, figures.Violations["P14"], "P14 was not checked")
	// A run that observed nothing would be flawless too.
	assert.Greater(t, float64(figures.Queries.Total), 0.9*s.Queries.Rate*(s.Duration+s.Settle).Seconds())
	assert.Positive(t, figures.CorrectionSeconds.Count)
	assert.Positive(t, figures.RepairSeconds.Count)
	assert.Positive(t, figures.CycleSeconds.Count)
	for _, kind := range []string{"probes", "listings", "disk_scans", "origin_requests", "faults"} {
		assert.Positive(t, result.Verdict.Observations[kind], kind)
	}
	assertNothingRemains(t, options.Directory)

	replayed, err := checker.Check(&history)
	require.NoError(t, err)
	assert.Equal(t, result.Verdict, replayed)
}

// lineWriter calls a function with each line of progress.
type lineWriter func(line string)

func (w lineWriter) Write(line []byte) (int, error) {
	w(string(line))
	return len(line), nil
}

func TestInterruptLeavesNothingBehind(t *testing.T) {
	s, err := bench.LoadDemo()
	require.NoError(t, err)
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	options := newOptions(t)
	options.Progress = lineWriter(func(line string) {
		if strings.Contains(line, "queries/s") {
			interrupt()
		}
	})
	_, err = bench.Run(ctx, s, options)
	require.ErrorContains(t, err, "interrupted")
	assertNothingRemains(t, options.Directory)
}

// assertNothingRemains looks for files in directory and, where there is a /proc,
// for processes whose command names it.
func assertNothingRemains(t *testing.T, directory string) {
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	assert.Empty(t, entries)
	paths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range paths {
		command, _ := os.ReadFile(path)
		assert.NotContains(t, string(command), directory)
	}
}

func TestUnsupportedKeysAreRefusedByName(t *testing.T) {
	const base = `
duration: 1s
gateways: 1
workers: [{name: w, count: 3, capacity: 1MB, download_budget: 1MB/s}]
datasets: [{name: d, chunks: 1, chunk_size: 1kB}]
`
	for _, testCase := range []struct {
		text, expected string
		external       *bench.External
	}{
		{"network_latency: 5ms", "network_latency 5ms is supported only by sim", nil},
		{"events: [{at: 0s, action: step_clocks, role: worker, count: 1, offset: 1h}]", "line 6: action step_clocks", nil},
		{"events: [{at: 0s, action: crash_workers, count: 1}]", "line 6: action crash_workers needs a cluster", new(bench.External)},
		{"churn: {joins: 100/s}", "churn needs a cluster", new(bench.External)},
	} {
		s, err := scenario.Parse([]byte(base + testCase.text))
		require.NoError(t, err)
		_, err = bench.Run(t.Context(), s, bench.Options{External: testCase.external})
		assert.ErrorContains(t, err, testCase.expected)
	}
}
