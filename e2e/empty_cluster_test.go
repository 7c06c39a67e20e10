package e2e

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestGatewayAnswersNoQueryUntilTheClusterHasADataset(t *testing.T) {
	w := newWorkspace(t)
	gateway := w.startDev("--workers", "1", "--gateways", "1").getNode("gateway-1")
	fetchStatusCode := func(path string) int {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, gateway.URL+path, nil)
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		return response.StatusCode
	}
	waitUntilNodeIsReady(t, gateway)
	assert.Equal(t, http.StatusServiceUnavailable, fetchStatusCode("/v1/datasets"))
	assert.Equal(t, http.StatusServiceUnavailable, fetchStatusCode("/v1/datasets/events/rows"))
	w.runCommand("dataset create other --replicas 1")
	waitUntil(t, "the gateway answers", func() bool { return fetchStatusCode("/v1/datasets/events/rows") == http.StatusNotFound })
}

func TestEmptyClusterRefusesChangesWhileOnlyWorkersAwaitARestore(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(2, 2, "heartbeat_interval=1s")
	for _, node := range dev.Nodes {
		if node.Role == "gateway" {
			killNode(t, node)
		}
	}
	w.loseSchedulerDisksAndArchive(dev)
	w.forgetClusterOfClient()
	w.runCommand("dataset create events")
	waitUntil(t, "status names the cause", func() bool { return strings.Contains(w.runCommand("status"), "restore a backup") })
	assert.Contains(t, w.runFailingCommand("chunk put events rows.jsonl --range 0:100"), `no chunks, and node "worker-`)
}
