package gateway_test

import (
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway"
	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
)

func (g *testGateway) isUnready() bool {
	return g.get("/readyz").status == http.StatusServiceUnavailable
}

func TestShutdownFailsReadinessAndLetsQueriesFinish(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, map[string]string{"heartbeat_interval": "2s"})
	cluster.PutChunks(buildBounds(20, 10)...)
	g := startGateway(t, cluster)
	releases := map[uint64]chan struct{}{1: make(chan struct{}), 11: make(chan struct{})}
	cluster.SetFaults(func(_ *fakecluster.Worker, version uint64) fakecluster.Fault {
		if releases[version] != nil {
			<-releases[version]
		}
		return fakecluster.Fault{}
	})
	answers := make(chan answer)
	go func() { answers <- g.getRows(0, 100) }()
	g.waitUntil(func() bool { return !g.hasMetric(`read_attempts_total{kind="first"} 0`) })

	g.stop()
	g.waitUntil(g.isUnready)
	assert.Equal(t, http.StatusOK, g.get("/healthz").status)
	go func() { answers <- g.getRows(100, 200) }()
	g.waitUntil(func() bool { return g.hasMetric("queries_in_flight 2") })
	close(releases[1])
	requireBody(t, <-answers, http.StatusOK, cluster.FormatAnswer(0, 100))

	// A query that started during the drain does not keep the listener open, and still finishes.
	g.waitUntil(func() bool { return g.get("/healthz").err != nil })
	time.Sleep(httpserver.DefaultShutdownTimeout + time.Second)
	close(releases[11])
	requireBody(t, <-answers, http.StatusOK, cluster.FormatAnswer(100, 200))
}

func TestIdleGatewayAnswersDuringShutdownDelay(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, map[string]string{"heartbeat_interval": "200ms"})
	cluster.PutChunks(0, 10)
	g := launchGateway(t, cluster, gateway.Config{ShutdownDelay: 4 * time.Second}).waitUntilCurrent()
	g.stop()
	g.waitUntil(g.isUnready)
	time.Sleep(200 * time.Millisecond)
	requireBody(t, g.getRows(0, 10), http.StatusOK, cluster.FormatAnswer(0, 10))
}

func TestIdleTimeoutClosesConnections(t *testing.T) {
	t.Parallel()
	g := launchGateway(t, fakecluster.New(t, nil), gateway.Config{IdleTimeout: 100 * time.Millisecond})
	// Pragma moves the connection from package fastpath to net/http.
	for _, field := range []string{"", "Pragma: no-cache\r\n"} {
		connection := g.sendRaw("GET /healthz HTTP/1.1\r\nHost: gateway\r\n" + field + "\r\n")
		require.NoError(t, connection.SetReadDeadline(time.Now().Add(waitTimeout)))
		response, err := io.ReadAll(connection)
		require.NoError(t, err)
		assert.Contains(t, string(response), "200 OK")
	}
}

func TestCrossOriginRequests(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	cluster.PutChunks(0, 10)
	g := launchGateway(t, cluster, gateway.Config{CORSOrigin: "*"}).waitUntilCurrent()
	url := g.listChunks("").Chunks[0].URL
	for _, target := range []string{url, datasetPath + "/rows", datasetPath + "/rows?from=0&to=99"} {
		header := g.get(target).header
		assert.Equal(t, "*", header.Get("Access-Control-Allow-Origin"), target)
		assert.Contains(t, header.Get("Access-Control-Expose-Headers"), "Chunksched-Stale", target)
	}
	for target, expected := range map[string][2]string{url: {"GET", "Range"}, datasetPath + "/query": {"POST", "Content-Type"}} {
		preflight := g.send(http.MethodOptions, target, nil, "Origin", "https://app.invalid", "Access-Control-Request-Method", expected[0])
		assert.Equal(t, http.StatusNoContent, preflight.status)
		assert.Equal(t, "*", preflight.header.Get("Access-Control-Allow-Origin"))
		assert.Contains(t, preflight.header.Get("Access-Control-Allow-Methods"), expected[0])
		assert.Contains(t, preflight.header.Get("Access-Control-Allow-Headers"), expected[1])
	}
	assert.NotContains(t, g.get("/metrics").header, "Access-Control-Allow-Origin")
	assert.NotContains(t, startGateway(t, cluster).getRows(0, 10).header, "Access-Control-Allow-Origin")
}

// wildcardListener is a loopback listener that reports the address of all interfaces.
type wildcardListener struct{ net.Listener }

func (wildcardListener) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4zero} }

func TestPublicPortServesMetricsOnlyByChoice(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	wrap := func(listener net.Listener) net.Listener { return wildcardListener{listener} }
	g := launchGatewayWith(t, cluster, gateway.Config{}, wrap).waitUntilCurrent()
	assert.Contains(t, requireProblem(t, g.get("/metrics"), http.StatusNotFound, "unknown_route"), "--metrics-listen")
	assert.Equal(t, http.StatusOK, g.get("/readyz").status)
	assert.Equal(t, http.StatusOK, launchGatewayWith(t, cluster, gateway.Config{PublicMetrics: true}, wrap).get("/metrics").status)
}
