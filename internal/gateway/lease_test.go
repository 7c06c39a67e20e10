package gateway_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/gateway"
	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
)

// startStaleGateway returns a gateway whose lease has just expired.
func startStaleGateway(t *testing.T, config gateway.Config) *testGateway {
	t.Parallel()
	cluster := fakecluster.New(t, map[string]string{"heartbeat_interval": "300ms", "grace_window": "1s"})
	cluster.PutChunks(0, 10)
	g := launchGateway(t, cluster, config).waitUntilCurrent()
	cluster.Silent.Store(true)
	time.Sleep(cluster.Snapshot().Settings().GraceWindow)
	return g
}

func TestEveryEndpointNeedsTheLeaseOrAllowStale(t *testing.T) {
	g := startStaleGateway(t, gateway.Config{})
	assert.True(t, g.isUnready())
	for target, method := range map[string]string{
		"/v1/datasets?":                          http.MethodGet,
		datasetPath + "/chunks?":                 http.MethodGet,
		datasetPath + "/snapshots/2/versions/1?": http.MethodGet,
		datasetPath + "/changes?since=1&":        http.MethodGet,
		datasetPath + "/rows?":                   http.MethodGet,
		datasetPath + "/query?":                  http.MethodPost,
	} {
		refusal := g.send(method, target, nil)
		requireProblem(t, refusal, http.StatusServiceUnavailable, "stale_snapshot")
		assert.Equal(t, "2", refusal.header.Get("Chunksched-Snapshot"), target)
		assert.Equal(t, "true", refusal.header.Get("Chunksched-Stale"), target)
		marked := g.send(method, target+"allow_stale=true", nil)
		assert.Equal(t, http.StatusOK, marked.status, target)
		assert.Equal(t, "true", marked.header.Get("Chunksched-Stale"), target)
	}
	requireProblem(t, g.get("/v1/datasets?allow_stale=maybe"), http.StatusBadRequest, "invalid_parameter")
	listed := g.get(g.listChunks("allow_stale=true").Chunks[0].URL)
	requireBody(t, listed, http.StatusOK, g.cluster.FormatAnswer(0, 10))
	assert.Equal(t, "no-store", listed.header.Get("Cache-Control"))

	g.cluster.Silent.Store(false)
	g.waitUntil(func() bool {
		rows := g.getRows(0, 10)
		return rows.status == http.StatusOK && rows.header.Get("Chunksched-Stale") == "" && !g.isUnready()
	})
}

func TestServeStaleKeepsTheGatewayReadyAndMarksItsAnswers(t *testing.T) {
	g := startStaleGateway(t, gateway.Config{ServeStale: true})
	assert.False(t, g.isUnready())
	rows := g.getRows(0, 10)
	requireBody(t, rows, http.StatusOK, g.cluster.FormatAnswer(0, 10))
	assert.Equal(t, "true", rows.header.Get("Chunksched-Stale"))
	requireProblem(t, g.get(datasetPath+"/rows?allow_stale=false"), http.StatusServiceUnavailable, "stale_snapshot")
}
