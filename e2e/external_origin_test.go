package e2e

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
)

// openCluster starts three schedulers and a gateway for what dev has no flags:
// an existing origin, and workers with arguments of their own.
func (w *workspace) openCluster(config localcluster.Config) (cluster *localcluster.Cluster, gateway node) {
	w.t.Helper()
	config.Directory, config.Binary = w.getPath("cluster"), binaryPath
	if config.Settings == nil {
		config.Settings = map[string]string{"cycle": "100ms"}
	}
	getEnvironment := config.GetEnvironment
	config.GetEnvironment = func(member *localcluster.Node) []string {
		if getEnvironment == nil {
			return w.listCacheVariables()
		}
		return append(w.listCacheVariables(), getEnvironment(member)...)
	}
	cluster, err := localcluster.Open(config)
	require.NoError(w.t, err)
	w.t.Cleanup(func() { require.NoError(w.t, cluster.Close()) })
	w.t.Cleanup(w.logNodeOutput)
	gateway = addNode(w.t, cluster, localcluster.NodeSpec{Role: localcluster.RoleGateway})
	require.NoError(w.t, cluster.Publish())
	w.environment = append(w.environment, "CHUNKSCHED_CONFIG="+w.getPath("cluster", "client.yaml"))
	return cluster, gateway
}

// addNode starts a node, and waits until it is ready.
func addNode(t *testing.T, cluster *localcluster.Cluster, spec localcluster.NodeSpec) node {
	t.Helper()
	added, err := cluster.AddNodes(spec)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.NoError(t, cluster.WaitUntilReady(ctx, added...))
	return node{Name: added[0].Name, URL: added[0].URL(), MetricsURL: added[0].MetricsURL(), DataDirectory: added[0].DataDirectory}
}

func newWorkerSpec(arguments ...string) localcluster.NodeSpec {
	return localcluster.NodeSpec{Role: localcluster.RoleWorker, Capacity: 10e9, DownloadBudget: 200e6, Arguments: arguments}
}
