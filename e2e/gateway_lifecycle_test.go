package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
)

func TestSIGTERMFailsReadinessAndLetsAQueryFinish(t *testing.T) {
	w := newWorkspace(t)
	cluster, gateway := w.openCluster(localcluster.Config{})
	process := cluster.GetNode("gateway-1")
	pid := process.PID()
	require.Positive(t, pid)
	isUnready := func() bool {
		response, err := httpClient.Get(gateway.URL + "/readyz")
		if err != nil {
			return false
		}
		defer response.Body.Close()
		return response.StatusCode == http.StatusServiceUnavailable
	}
	terminateGateway := sync.OnceFunc(func() {
		assert.NoError(t, syscall.Kill(pid, syscall.SIGTERM))
		assert.Eventually(t, isUnready, testTimeout, 10*time.Millisecond)
	})
	engine := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		terminateGateway()
		_, _ = io.WriteString(writer, request.FormValue("from")+"\n")
	}))
	t.Cleanup(engine.Close)
	addNode(t, cluster, newWorkerSpec("--engine-url", engine.URL))
	w.runCommand("dataset create events --replicas 1")
	// The last chunks are opened after the signal.
	for start := range 6 {
		w.putChunk(start, start+1, 0)
	}
	assert.Equal(t, "0\n1\n2\n3\n4\n5\n", requireResponse(t, "POST", gateway.URL+"/v1/datasets/events/query?require_agreement=false", "", 200))
	waitUntil(t, "the gateway has exited", func() bool { return !process.IsRunning() })
}

func TestChangeFeedListsCorrectionsAndDeletions(t *testing.T) {
	w := newWorkspace(t)
	cluster, gateway := w.openCluster(localcluster.Config{})
	addNode(t, cluster, newWorkerSpec())
	w.runCommand("dataset create events --replicas 1")
	w.putChunk(100, 200, 0)
	w.putChunk(200, 300, 0)
	since := w.putRows(100, 0)
	w.putChunk(0, 100, 1)
	w.runCommand("chunk delete events --range 200:300 --force --wait")

	url := gateway.URL + "/v1/datasets/events/changes?"
	var feed struct {
		Ranges     json.RawMessage
		NextCursor string `json:"next_cursor"`
	}
	require.NoError(t, json.Unmarshal([]byte(requireResponse(t, "GET", fmt.Sprint(url, "since=", since), "", 200)), &feed))
	assert.JSONEq(t, `[{"start": 0, "end": 100}, {"start": 200, "end": 300}]`, string(feed.Ranges))
	w.putChunk(100, 200, 1)
	assert.Contains(t, requireResponse(t, "GET", url+"cursor="+feed.NextCursor, "", 200), `"ranges":[{"start":100,"end":200}]`)
}
