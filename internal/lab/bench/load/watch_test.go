package load_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/bench/eventlog"
	"github.com/fathom-archive/chunksched/internal/lab/bench/load"
	"github.com/fathom-archive/chunksched/internal/lab/checker"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

func TestWatchTakesASnapshotFromNoErrorButAnOverload(t *testing.T) {
	refusals := []struct{ code, snapshot string }{
		{"gateway_overloaded", ""},
		{"gateway_overloaded", "5"},
		{"snapshot_stale", "6"},
		{"gateway_overloaded", "7"},
		// The gateway goes backward. The second request has no min_snapshot, and must show that.
		{"gateway_overloaded", "4"},
		{"gateway_overloaded", "4"},
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if !request.URL.Query().Has("min_snapshot") {
			response.WriteHeader(http.StatusServiceUnavailable)
		} else if index := int(requestCount.Add(1)) - 1; index < len(refusals) {
			response.Header().Set("Chunksched-Snapshot", refusals[index].snapshot)
			response.WriteHeader(http.StatusServiceUnavailable)
			fmt.Fprintf(response, `{"code": %q}`, refusals[index].code)
		} else {
			cancel()
			response.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	defer server.Close()
	s, err := scenario.Parse([]byte(`
duration: 1s
gateways: 1
workers: [{name: w, count: 1, capacity: 1MB, download_budget: 1MB/s}]
datasets: [{name: d, chunks: 1, chunk_size: 50kB, replicas: 1}]
queries: {rate: 1/s, timeout: 1m}`))
	require.NoError(t, err)
	log, err := eventlog.Open(checker.Header{Cycle: 1, GraceWindow: 1, MaxQueryDuration: 1}, nil)
	require.NoError(t, err)
	var observedNumbers []uint64
	generator, err := load.NewGenerator(load.Config{
		Scenario: s, Catalog: s.NewCatalog(), Log: log, Gateways: []load.Gateway{{Name: "g", URL: server.URL}},
		OnSnapshot: func(_ int, number uint64) { observedNumbers = append(observedNumbers, number) },
	})
	require.NoError(t, err)
	generator.WatchSnapshots(ctx)
	result, err := log.Close()
	require.NoError(t, err)
	assert.Equal(t, []uint64{5, 7, 4}, observedNumbers)
	assert.Contains(t, fmt.Sprint(result.Examples), "served snapshot 4 after snapshot")
}
