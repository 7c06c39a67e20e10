package gateway_test

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway"
	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	"github.com/fathom-archive/chunksched/router"
)

const (
	datasetPath  = "/v1/datasets/" + fakecluster.Dataset
	waitTimeout  = 30 * time.Second
	pollInterval = 5 * time.Millisecond
)

type testGateway struct {
	t       testing.TB
	cluster *fakecluster.Cluster
	address string
	url     string
	client  *http.Client
	// stop has the effect of SIGTERM.
	stop context.CancelFunc
}

// launchGateway runs a gateway until the test ends, and does not wait for it.
func launchGateway(t testing.TB, cluster *fakecluster.Cluster, config gateway.Config) *testGateway {
	return launchGatewayWith(t, cluster, config, func(listener net.Listener) net.Listener { return listener })
}

func launchGatewayWith(t testing.TB, cluster *fakecluster.Cluster, config gateway.Config, wrap func(net.Listener) net.Listener) *testGateway {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	config.JoinToken, config.Listener, config.Logger = cluster.CreateToken(), wrap(listener), slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	// Most tests need each read to reach a worker.
	config.CacheSize = cmp.Or(config.CacheSize, router.NoCache)
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan error, 1)
	go func() { stopped <- gateway.Run(ctx, config) }()
	address := listener.Addr().String()
	started := &testGateway{t, cluster, address, "http://" + address, &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256, DisableCompression: true}}, cancel}
	t.Cleanup(func() {
		started.client.CloseIdleConnections()
		cancel()
		assert.NoError(t, <-stopped)
	})
	return started
}

func startGateway(t testing.TB, cluster *fakecluster.Cluster) *testGateway {
	return launchGateway(t, cluster, gateway.Config{}).waitUntilCurrent()
}

// waitUntilCurrent waits until the gateway serves the cluster's newest snapshot, and has warmed its connections.
func (g *testGateway) waitUntilCurrent() *testGateway {
	path := fmt.Sprint("/v1/datasets?min_snapshot=", g.cluster.Snapshot().Number())
	g.waitUntil(func() bool { return g.get(path).status == http.StatusOK && g.get("/readyz").status == http.StatusOK })
	return g
}

func (g *testGateway) waitUntil(condition func() bool) {
	g.t.Helper()
	require.Eventually(g.t, condition, waitTimeout, pollInterval)
}

type answer struct {
	status int
	header http.Header
	body   []byte
	// err is a failure of the request or of the body.
	err error
}

// send takes a path or an absolute URL, and header names and values in turn.
func (g *testGateway) send(method, target string, body io.Reader, headers ...string) answer {
	if strings.HasPrefix(target, "/") {
		target = g.url + target
	}
	request, err := http.NewRequest(method, target, body)
	if err != nil {
		return answer{err: err}
	}
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	response, err := g.client.Do(request)
	if err != nil {
		return answer{err: err}
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return answer{response.StatusCode, response.Header, content, err}
}

func (g *testGateway) get(target string, headers ...string) answer {
	return g.send(http.MethodGet, target, nil, headers...)
}

func (g *testGateway) getRows(from, to int64) answer {
	return g.get(fmt.Sprintf("%s/rows?from=%d&to=%d", datasetPath, from, to))
}

func (g *testGateway) hasMetric(line string) bool {
	return strings.Contains(string(g.get("/metrics").body), "\nchunksched_gateway_"+line+"\n")
}

// sendRaw writes a request to a new connection, which is closed when the test ends.
func (g *testGateway) sendRaw(request string) net.Conn {
	connection, err := net.Dial("tcp", g.address)
	require.NoError(g.t, err)
	g.t.Cleanup(func() { connection.Close() })
	_, err = io.WriteString(connection, request)
	require.NoError(g.t, err)
	return connection
}

func requireBody(t testing.TB, actual answer, status int, expected []byte) {
	t.Helper()
	require.NoError(t, actual.err)
	require.Equal(t, status, actual.status, "%.300s", actual.body)
	require.Len(t, actual.body, len(expected))
	require.True(t, string(expected) == string(actual.body), "the body differs: %.300s", actual.body)
}

// requireAbortInLastRow requires all of rows but the end of the last one.
func requireAbortInLastRow(t testing.TB, actual answer, rows []byte) {
	t.Helper()
	require.ErrorIs(t, actual.err, io.ErrUnexpectedEOF)
	require.Equal(t, strings.TrimRight(string(rows), " }\n"), string(actual.body))
}

// requireProblem returns the document's detail.
func requireProblem(t testing.TB, actual answer, status int, code string) string {
	t.Helper()
	require.NoError(t, actual.err)
	require.Equal(t, status, actual.status, "%.300s", actual.body)
	require.Equal(t, "application/problem+json", actual.header.Get("Content-Type"))
	var document struct {
		Status       int
		Code, Detail string
	}
	require.NoError(t, json.Unmarshal(actual.body, &document))
	require.Equal(t, code, document.Code, document.Detail)
	require.Equal(t, status, document.Status)
	return document.Detail
}

type chunkPage struct {
	Snapshot uint64
	Chunks   []struct {
		Start, End, Size    int64
		Version             uint64
		URL, Format, SHA256 string
		Replicas            []string
	}
	NextCursor string `json:"next_cursor"`
}

func (g *testGateway) listChunks(parameters string) (page chunkPage) {
	g.t.Helper()
	listing := g.get(datasetPath + "/chunks?" + parameters)
	require.Equal(g.t, http.StatusOK, listing.status, "%s", listing.body)
	require.NoError(g.t, json.Unmarshal(listing.body, &page))
	require.Equal(g.t, fmt.Sprint(page.Snapshot), listing.header.Get("Chunksched-Snapshot"))
	return page
}

func buildBounds(chunkCount int, chunkKeys int64) (bounds []int64) {
	for index := range int64(chunkCount + 1) {
		bounds = append(bounds, index*chunkKeys)
	}
	return bounds
}
