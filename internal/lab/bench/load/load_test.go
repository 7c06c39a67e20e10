package load_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/bench/chunkdata"
	"github.com/fathom-archive/chunksched/internal/lab/bench/eventlog"
	"github.com/fathom-archive/chunksched/internal/lab/bench/load"
	"github.com/fathom-archive/chunksched/internal/lab/checker"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

const queryCount = 300

// writeRows is a fake gateway's way to answer with the correct rows.
type writeRows func(response http.ResponseWriter, rows []byte)

// runLoad queries a fake gateway that serves one chunk in snapshot 1.
func runLoad(t *testing.T, maxConnections int, write writeRows) *checker.Result {
	s, err := scenario.Parse([]byte(`
duration: 1s
gateways: 1
workers: [{name: w, count: 1, capacity: 1MB, download_budget: 1MB/s}]
datasets: [{name: d, chunks: 1, chunk_size: 50kB, replicas: 1}]
queries: {rate: 2000/s, timeout: 1m, long_fraction: 0.05, long_chunks: 1, long_duration: 10ms}`))
	require.NoError(t, err)
	catalog, store := s.NewCatalog(), new(chunkdata.Store)
	object := chunkdata.Object{Chunk: catalog.ListChunks(0)[0], Seed: s.Seed}
	store.Add(object)
	log, err := eventlog.Open(checker.Header{Cycle: 1, GraceWindow: 1, MaxQueryDuration: checker.FromDuration(time.Hour)}, nil)
	require.NoError(t, err)
	log.Record(checker.Event{Submission: &checker.Submission{Key: "k", Dataset: "d", Objects: []checker.Object{{ID: 1, End: object.End, Size: object.Size}}}})
	log.Record(checker.Event{Ack: &checker.Ack{Key: "k", Change: 1, FirstVersion: 1}})
	chunk := checker.Chunk{Version: 1, Dataset: "d", End: object.End, Size: object.Size, Replicas: []string{"w"}, VisibleFrom: 1}
	log.Record(checker.Event{Snapshot: &checker.Snapshot{Number: 1, Chunks: []checker.Chunk{chunk}}})

	content, _ := io.ReadAll(object.NewReader())
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("Chunksched-Snapshot", "1")
		from, _ := strconv.ParseInt(request.FormValue("from"), 10, 64)
		to, _ := strconv.ParseInt(request.FormValue("to"), 10, 64)
		first, last := object.FindOffset(from), object.FindOffset(to)-1
		if strings.HasSuffix(request.URL.Path, "/chunks") {
			fmt.Fprintf(response, `{"chunks": [{"version": 1, "end": %d, "size": %d, "replicas": ["w"], "url": "/bytes"}]}`, object.End, object.Size)
			return
		}
		_, _ = fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-%d", &first, &last)
		write(response, append([]byte(nil), content[first:last+1]...))
	}))
	defer server.Close()

	stop := make(chan struct{})
	stopOnce := sync.OnceFunc(func() { close(stop) })
	var finishedCount atomic.Int64
	generator, err := load.NewGenerator(load.Config{
		Scenario: s, Catalog: catalog, Store: store, Log: log, Gateways: []load.Gateway{{Name: "g", URL: server.URL}},
		GetServedEnd: func(int, int) int64 { return object.End }, MaxConnections: maxConnections,
		OnShortQuery: func(load.ShortQuery) {
			if finishedCount.Add(1) >= queryCount {
				stopOnce()
			}
		},
	})
	require.NoError(t, err)
	generator.Run(t.Context(), stop)
	result, err := log.Close()
	require.NoError(t, err)
	require.GreaterOrEqual(t, result.Queries.Total, int64(queryCount))
	require.Positive(t, result.Observations["listings"])
	return result
}

func TestQueriesReachAGatewayThatHoldsEarlierOnes(t *testing.T) {
	// Only short queries count, because long scans have connections of their own.
	const heldCount, shortAnswerSize = load.LocalMaxConnections + 1, 8192
	var receivedCount atomic.Int64
	allReceived := make(chan struct{})
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	result := runLoad(t, load.RemoteMaxConnections, func(response http.ResponseWriter, rows []byte) {
		if len(rows) <= shortAnswerSize && receivedCount.Add(1) == heldCount {
			close(allReceived)
		}
		select {
		case <-allReceived:
			_, _ = response.Write(rows)
		case <-ctx.Done():
			response.WriteHeader(http.StatusServiceUnavailable)
		}
	})
	assert.Zero(t, result.Queries.Failed)
}

func TestGatewayIsCheckedByItsNewestSnapshot(t *testing.T) {
	// The schedulers have published only snapshot 1.
	for newest, expectsViolation := range map[string]bool{"1": false, "2": true} {
		result := runLoad(t, 0, func(response http.ResponseWriter, rows []byte) {
			response.Header().Set("Chunksched-Newest-Snapshot", newest)
			_, _ = response.Write(rows)
		})
		assert.Equal(t, expectsViolation, len(result.Examples) > 0, "newest snapshot %s", newest)
	}
}

func TestAnswersAreClassified(t *testing.T) {
	const correct, wrong, failed = "correct", "wrong", "failed"
	for name, testCase := range map[string]struct {
		expected string
		write    writeRows
	}{
		"exact rows": {correct, func(response http.ResponseWriter, rows []byte) { _, _ = response.Write(rows) }},
		"closed connection": {correct, func(response http.ResponseWriter, rows []byte) {
			response.Header().Set("Connection", "close")
			_, _ = response.Write(rows)
		}},
		"changed byte": {wrong, func(response http.ResponseWriter, rows []byte) {
			rows[len(rows)-5] ^= 1
			_, _ = response.Write(rows)
		}},
		"missing row": {wrong, func(response http.ResponseWriter, rows []byte) {
			_, _ = response.Write(rows[:len(rows)-chunkdata.RowSize])
		}},
		"no rows":      {wrong, func(http.ResponseWriter, []byte) {}},
		"error status": {failed, func(response http.ResponseWriter, _ []byte) { response.WriteHeader(http.StatusServiceUnavailable) }},
		"aborted response": {failed, func(response http.ResponseWriter, rows []byte) {
			_, _ = response.Write(rows[:200])
			_ = http.NewResponseController(response).Flush()
			panic(http.ErrAbortHandler)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			counts := runLoad(t, 0, testCase.write).Queries
			expected := checker.QueryCounts{Total: counts.Total}
			switch testCase.expected {
			case wrong:
				expected.Wrong = counts.Total
			case failed:
				expected.Failed, expected.FailedAvoidable = counts.Total, counts.Total
			}
			assert.Equal(t, expected, counts)
		})
	}
}
