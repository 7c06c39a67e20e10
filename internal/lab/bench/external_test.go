package bench_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/base/ports/portstest"
	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
	"github.com/fathom-archive/chunksched/internal/lab/bench"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

func createObserverToken(t *testing.T, cluster *localcluster.Cluster, name string) string {
	token, err := cluster.Authority().CreateToken(pki.Identity{Role: pki.RoleGateway, Name: name}, 0)
	require.NoError(t, err)
	return token
}

// startExternalCluster returns two gateways and three workers, in that order.
func startExternalCluster(t *testing.T, s *scenario.Scenario, options bench.Options) (*bench.External, *localcluster.Cluster, []*localcluster.Node) {
	// The cluster must know the origin's port before the benchmark listens on it.
	external := &bench.External{OriginListen: portstest.ReserveAddress(t), FaultsPath: filepath.Join(t.TempDir(), "faults.jsonl")}
	cluster, err := localcluster.Open(localcluster.Config{
		Directory: options.Directory, Binary: options.Binary, Settings: s.Config, OriginURL: "http://" + external.OriginListen,
	})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, cluster.Close()) })
	worker := localcluster.NodeSpec{Role: localcluster.RoleWorker, Capacity: 10e6, DownloadBudget: 5e6}
	gateway := localcluster.NodeSpec{Role: localcluster.RoleGateway}
	nodes, err := cluster.AddNodes(gateway, gateway, worker, worker, worker)
	require.NoError(t, err)
	require.NoError(t, cluster.WaitUntilReady(t.Context()))
	external.Client, err = cluster.GetClientConfig()
	require.NoError(t, err)
	external.ObserverTokens = []string{createObserverToken(t, cluster, "observer")}
	return external, cluster, nodes
}

func TestRunningClusterIsCheckedWithOutsideFaults(t *testing.T) {
	options := newOptions(t)
	const text = `
duration: 2s
settle: 1s
config: {cycle: 100ms, grace_window: 4s, heartbeat_interval: 250ms, repair_delay: 3s, max_query_duration: 6s}
gateways: 2
workers: [{name: w, count: 3, capacity: 10MB, download_budget: 5MB/s}]
datasets: [{name: d, chunks: 4, chunk_size: 100kB}]
queries: {rate: 100/s}
events: [{at: 0s, action: correct_chunks, count: 2}]`
	s, err := scenario.Parse([]byte(text))
	require.NoError(t, err)
	external, _, nodes := startExternalCluster(t, s, options)

	// An earlier run leaves a dataset whose versions belong to no change of this one.
	earlier, err := scenario.Parse([]byte(strings.Replace(text, "name: d,", "name: earlier,", 1)))
	require.NoError(t, err)
	earlier.Seed++ // Workers would link equal bytes, and not download them.
	options.External = external
	require.NoError(t, os.WriteFile(external.FaultsPath, nil, 0o600))
	_, err = bench.Run(t.Context(), earlier, options)
	require.NoError(t, err)

	// The last status line of the measured period follows the corrections.
	statusLineCount := 0
	options.Progress = lineWriter(func(line string) {
		if strings.Contains(line, "so far") {
			if statusLineCount++; statusLineCount == 5 {
				fault := fmt.Sprintf(`{"node": %q, "effect": "down", "from": %d}`, nodes[0].URL(), time.Now().Unix())
				assert.NoError(t, os.WriteFile(external.FaultsPath, []byte(fault), 0o600))
				nodes[0].Kill()
			}
		}
	})
	result, err := bench.Run(t.Context(), s, options)
	require.NoError(t, err)
	assert.NoError(t, result.Verdict.Err())
	assert.Positive(t, result.Report.Queries.Failed)
	assert.Zero(t, result.Report.Queries.FailedAvoidable)
	assert.NotNil(t, result.Report.Violations["P5"])
	assert.Nil(t, result.Report.Violations["P7"])
}
