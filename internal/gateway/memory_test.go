package gateway_test

import (
	"bufio"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway"
	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
)

// requireRefusalOfUnreadAnswers repeats a request, without reading any body, until one of maxCount is refused.
// The request must get expectedStatus before that, and after the others are closed.
func (g *testGateway) requireRefusalOfUnreadAnswers(path string, expectedStatus, maxCount int) {
	var bodies []io.Closer
	closeBodies := func() {
		for _, body := range bodies {
			body.Close()
		}
	}
	defer closeBodies()
	for {
		require.Less(g.t, len(bodies), maxCount, "no request was refused")
		response, err := g.client.Get(g.url + path) //nolint:bodyclose // closeBodies does.
		require.NoError(g.t, err)
		bodies = append(bodies, response.Body)
		if response.StatusCode == http.StatusTooManyRequests {
			break
		}
		require.Equal(g.t, expectedStatus, response.StatusCode)
	}
	assert.Greater(g.t, len(bodies), 10)
	closeBodies()
	g.waitUntil(func() bool { result := g.get(path); return result.err == nil && result.status == expectedStatus })
}

func TestUnreadLargeRowsAreLimited(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, map[string]string{"heartbeat_interval": "5s"})
	cluster.PutLargeRow(16 << 20)
	startGateway(t, cluster).requireRefusalOfUnreadAnswers(datasetPath+"/rows", http.StatusOK, 16)
}

func TestUnsentBodiesReserveNoMemory(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, map[string]string{"heartbeat_interval": "5s"})
	cluster.PutLargeRow(5 << 20)
	g := launchGateway(t, cluster, gateway.Config{MaxQueryBodySize: 4 << 20}).waitUntilCurrent()
	for range 70 {
		connection := g.sendRaw("POST " + datasetPath + "/query HTTP/1.1\r\nHost: gateway\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n")
		statusLine, err := bufio.NewReader(connection).ReadString('\n')
		require.NoError(t, err)
		require.Contains(t, statusLine, "100 Continue")
	}
	assert.Equal(t, http.StatusOK, g.get(datasetPath+"/rows").status)
}
