package controlbench_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	_ "github.com/fathom-archive/chunksched/internal/cli" // It makes the test cache depend on the nodes' code.
	"github.com/fathom-archive/chunksched/internal/lab/controlbench"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

const smokeScenario = `
name: smoke
seed: 1
duration: 1m
config: {cycle: 100ms, heartbeat_interval: 500ms, grace_window: 5s, repair_delay: 3s, max_query_duration: 5s}
schedulers: 3
gateways: 5
workers:
  - {name: standard, count: 30, capacity: 1GB, download_budget: 10MB/s, operators: 10}
datasets:
  - {name: history, chunks: 500, chunk_size: 1MB, replicas: 3}
churn: {joins: 1/s, crashes: 10/m, drains: 10/m, restarts: 1/s, restart_downtime: 200ms}
corrections: {rate: 5/s}
`

func parseSmokeScenario(t *testing.T) *scenario.Scenario {
	spec, err := scenario.Parse([]byte(smokeScenario))
	require.NoError(t, err)
	return spec
}

func TestEveryPhaseCompletes(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs a cluster of real processes")
	}
	binary, directory := filepath.Join(t.TempDir(), "chunksched"), t.TempDir()
	output, err := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-o", binary, "../../../cmd/chunksched").CombinedOutput()
	require.NoError(t, err, "%s", output)

	result, err := controlbench.Run(t.Context(), parseSmokeScenario(t), controlbench.Options{
		Binary: binary, HostCommand: []string{binary, "bench-control", "--host-workers"}, Directory: directory,
		Duration: 4 * time.Second, PhaseTimeout: 2 * time.Minute, RepeatCount: 1, Progress: t.Output(),
	})
	require.NoError(t, err)
	phases := map[string]*controlbench.Phase{}
	for _, phase := range result.Phases {
		phases[phase.Name] = phase
	}
	for _, name := range []string{"register_catalog", "gateway_cold_start", "restart_all_gateways", "churn", "checkpoint", "failover", "recovery"} {
		require.Contains(t, phases, name)
	}
	assert.Positive(t, phases["churn"].CommitToLastGateway.P50)
	assert.Positive(t, phases["churn"].TimerDelay.Count)
	assert.Positive(t, result.Changes)
	assert.Positive(t, result.WorkerEvents)
	require.NotEmpty(t, result.Series)
	last := result.Series[len(result.Series)-1]
	assert.EqualValues(t, 500, last.VisibleChunks)
	for name, value := range map[string]int64{"live heap": last.LiveHeapBytes, "log": last.LogBytes, "checkpoint": last.CheckpointBytes, "workers": last.Workers} {
		assert.Positive(t, value, name)
	}
	assert.Less(t, last.LogBytes+last.CheckpointBytes, last.DirectoryBytes)
	assert.True(t, slices.ContainsFunc(result.Series, func(sample controlbench.Sample) bool { return sample.MaxCommitDelay > 0 }))

	var text strings.Builder
	require.NoError(t, result.WriteText(&text))
	assert.Contains(t, text.String(), "smoke: 30 workers, 500 chunks, 5 gateways")
	remaining, err := os.ReadDir(directory)
	require.NoError(t, err)
	assert.Empty(t, remaining)
}

func TestInvalidSizesAreRefused(t *testing.T) {
	_, err := controlbench.Run(t.Context(), parseSmokeScenario(t), controlbench.Options{Duration: -time.Second})
	require.ErrorContains(t, err, "duration -1s")
	_, err = controlbench.Run(t.Context(), parseSmokeScenario(t), controlbench.Options{RepeatCount: 501})
	require.ErrorContains(t, err, "over 501 chunks")
}
