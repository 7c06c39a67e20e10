package gateway_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway"
	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
)

// A retry, a hedge or a resumed read must never repeat or omit a byte.
func TestEachChunkAppearsOnceUnderFaults(t *testing.T) {
	t.Parallel()
	// A broken frame is retried whole, and a broken stream is resumed.
	t.Run("frames", func(t *testing.T) { checkChunksUnderFaults(t, 20, 400, `read_attempts_total{kind="retry"}`) })
	t.Run("streams", func(t *testing.T) { checkChunksUnderFaults(t, 8, 1000, "read_resumes_total") })
}

func checkChunksUnderFaults(t *testing.T, chunkCount int, rowCount int64, recoveryMetric string) {
	cluster := fakecluster.New(t, map[string]string{"heartbeat_interval": "500ms"})
	cluster.PutChunks(buildBounds(chunkCount, rowCount)...)
	g := startGateway(t, cluster)
	cluster.SetFaults(func(worker *fakecluster.Worker, version uint64) fakecluster.Fault {
		// One replica of each version fails only in ways that a retry overcomes.
		isReliable := worker == cluster.Workers[version%3]
		switch draw := rand.N(100); {
		case draw < 15:
			return fakecluster.Fault{Status: workerapi.StatusOverloaded}
		case draw < 40:
			return fakecluster.Fault{BreakAfter: 1 + rand.N(20000)}
		case draw < 55:
			return fakecluster.Fault{Delay: rand.N(40 * time.Millisecond)}
		case isReliable || draw >= 66:
			return fakecluster.Fault{}
		case draw < 56:
			return fakecluster.Fault{BreakAfter: 1 + rand.N(20000), Stall: true}
		case draw < 60:
			return fakecluster.Fault{Delay: time.Hour}
		}
		return fakecluster.Fault{Status: []int{workerapi.StatusCorrupt, workerapi.StatusNotHeld}[rand.N(2)]}
	})
	answers := make([]answer, 12)
	var clients sync.WaitGroup
	for index := range answers {
		clients.Go(func() { answers[index] = g.getRows(int64(37*index), 7990) })
	}
	clients.Wait()
	for index, rows := range answers {
		requireBody(t, rows, http.StatusOK, cluster.FormatAnswer(int64(37*index), 7990))
	}
	assert.False(t, g.hasMetric(recoveryMetric+" 0"))
	assert.False(t, g.hasMetric(`read_attempts_total{kind="hedge"} 0`))
}

func TestLostChunkIsAnExplicitError(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	cluster.PutChunks(0, 10, 20, 30)
	g := startGateway(t, cluster)
	failVersion := func(status int) {
		cluster.SetFaults(func(_ *fakecluster.Worker, version uint64) (fault fakecluster.Fault) {
			if version == 2 {
				fault.Status = status
			}
			return fault
		})
	}
	failVersion(workerapi.StatusNotHeld)
	detail := requireProblem(t, g.getRows(10, 30), http.StatusServiceUnavailable, "chunk_unavailable")
	for _, worker := range cluster.Workers {
		assert.Contains(t, detail, worker.Name+": status 404")
	}
	requireProblem(t, g.get(g.listChunks("").Chunks[1].URL, "Range", "bytes=0-5"), http.StatusServiceUnavailable, "chunk_unavailable")

	requireAbortInLastRow(t, g.getRows(0, 30), fakecluster.FormatRows(1, 0, 10))

	failVersion(workerapi.StatusNotRows)
	requireProblem(t, g.getRows(10, 30), http.StatusUnprocessableEntity, "not_rows")
	failVersion(workerapi.StatusOverloaded)
	requireProblem(t, g.getRows(10, 30), http.StatusServiceUnavailable, "workers_overloaded")
}

func TestQueryKeepsItsSnapshotAndBoundsReadAhead(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, map[string]string{"heartbeat_interval": "2s"})
	cluster.PutChunks(buildBounds(30, 10)...)
	g, expected := startGateway(t, cluster), cluster.FormatAnswer(0, 300)
	release := make(chan struct{})
	var openedVersions [32]atomic.Bool
	cluster.SetFaults(func(_ *fakecluster.Worker, version uint64) fakecluster.Fault {
		if openedVersions[min(version, 31)].Store(true); version == 1 {
			<-release
		}
		return fakecluster.Fault{}
	})
	answers := make(chan answer)
	go func() { answers <- g.getRows(0, 300) }()
	g.waitUntil(openedVersions[4].Load)
	cluster.PutChunks(100, 300)
	g.waitUntilCurrent()
	assert.False(t, openedVersions[5].Load())
	close(release)
	requireBody(t, <-answers, http.StatusOK, expected)
}

func TestStartRule(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	cluster.PutChunks(0, 10)
	cluster.Silent.Store(true)
	g := launchGateway(t, cluster, gateway.Config{})
	g.waitUntil(func() bool { return g.hasMetric("snapshot 2") })
	requireProblem(t, g.getRows(0, 10), http.StatusServiceUnavailable, "not_ready")
	assert.Equal(t, http.StatusServiceUnavailable, g.get("/readyz").status)
	assert.Equal(t, http.StatusOK, g.get("/healthz").status)

	cluster.Silent.Store(false)
	g.waitUntil(func() bool { return g.get("/readyz").status == http.StatusOK })
	requireBody(t, g.getRows(0, 10), http.StatusOK, cluster.FormatAnswer(0, 10))
	behind := g.get(datasetPath + "/rows?min_snapshot=3")
	requireProblem(t, behind, http.StatusServiceUnavailable, "snapshot_behind")
	assert.Equal(t, "2", behind.header.Get("Chunksched-Snapshot"))
}

func TestMaxQueryDurationEndsBlockedQueries(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, map[string]string{"max_query_duration": "2s", "heartbeat_interval": "2s"})
	// The answer must exceed the socket buffers.
	cluster.PutChunks(buildBounds(40, 5000)...)
	g := startGateway(t, cluster)
	connection := g.sendRaw("GET " + datasetPath + "/rows HTTP/1.1\r\nHost: gateway\r\n\r\n")
	g.waitUntil(func() bool { return g.hasMetric(`requests_total{code="query_timeout",endpoint="rows"} 1`) })
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
	_, err = io.Copy(io.Discard, response.Body)
	assert.ErrorIs(t, err, io.ErrUnexpectedEOF)

	cluster.SetFaults(func(*fakecluster.Worker, uint64) fakecluster.Fault { return fakecluster.Fault{Delay: time.Hour} })
	requireProblem(t, g.getRows(0, 1), http.StatusGatewayTimeout, "query_timeout")
}

func TestConcurrentQueryLimit(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, map[string]string{"heartbeat_interval": "2s"})
	cluster.PutChunks(0, 10)
	g := launchGateway(t, cluster, gateway.Config{MaxConcurrentQueries: 1}).waitUntilCurrent()
	cluster.SetFaults(func(*fakecluster.Worker, uint64) fakecluster.Fault { return fakecluster.Fault{Delay: time.Hour} })
	g.waitUntil(func() bool { return g.hasMetric("queries_in_flight 0") })
	connection := g.sendRaw("GET " + datasetPath + "/rows HTTP/1.1\r\nHost: gateway\r\n\r\n")
	g.waitUntil(func() bool { return g.hasMetric("queries_in_flight 1") })
	requireProblem(t, g.get("/v1/datasets"), http.StatusTooManyRequests, "too_many_queries")

	require.NoError(t, connection.Close())
	g.waitUntil(func() bool { return g.hasMetric(`requests_total{code="client_closed",endpoint="rows"} 1`) })
	assert.Equal(t, http.StatusOK, g.get("/v1/datasets").status)
}

func TestAnswerThatIsReadyAfterTheDeadlineIsSent(t *testing.T) {
	// Encoding the listing takes longer than max_query_duration.
	const chunkCount = 5000
	cluster := fakecluster.New(t, map[string]string{"max_query_duration": "1ms"})
	cluster.PutChunks(buildBounds(chunkCount, 1)...)
	assert.Len(t, startGateway(t, cluster).listChunks("limit=5000").Chunks, chunkCount)
}

func TestBlockedQueriesDoNotFailThoseOfOtherChunks(t *testing.T) {
	t.Parallel()
	// That is above the initial concurrency limit of up to 32 cores.
	const blockedCount = 300
	cluster := fakecluster.New(t, map[string]string{"heartbeat_interval": "5s"})
	cluster.PutChunks(0, 10, 20)
	g := startGateway(t, cluster)
	release := make(chan struct{})
	unblock := sync.OnceFunc(func() { close(release) })
	defer unblock()
	cluster.SetFaults(func(_ *fakecluster.Worker, version uint64) fakecluster.Fault {
		if version == 1 {
			<-release
		}
		return fakecluster.Fault{}
	})
	answers := make(chan answer, blockedCount)
	for range blockedCount {
		go func() { answers <- g.send(http.MethodPost, datasetPath+"/query?to=10", nil) }()
	}
	g.waitUntil(func() bool {
		return g.hasMetric(fmt.Sprint("queries_in_flight ", blockedCount)) && g.hasMetric("queries_queued 0")
	})
	other := g.getRows(10, 20)
	unblock()
	requireBody(t, other, http.StatusOK, cluster.FormatAnswer(10, 20))
	for range blockedCount {
		requireBody(t, <-answers, http.StatusOK, []byte("1 0 10 \n"))
	}
}

func TestHealthyReadOvertakesQueuedReadsOfSilentWorkers(t *testing.T) {
	t.Parallel()
	// In arrival order, the gate would need over 15 s to admit that many.
	const blockedCount = 1000
	cluster := fakecluster.New(t, map[string]string{"heartbeat_interval": "5s"})
	cluster.Replicas = []uint32{1, 2}
	cluster.PutChunks(0, 10)
	cluster.Replicas = []uint32{3}
	cluster.PutChunks(10, 20)
	g := startGateway(t, cluster)
	blockedCtx, unblock := context.WithCancel(t.Context())
	cluster.SetFaults(func(_ *fakecluster.Worker, version uint64) fakecluster.Fault {
		if version == 1 {
			<-blockedCtx.Done()
		}
		return fakecluster.Fault{}
	})
	var blockedReads sync.WaitGroup
	defer blockedReads.Wait()
	defer unblock()
	for range blockedCount {
		blockedReads.Go(func() { g.getRows(0, 10) })
	}
	g.waitUntil(func() bool { return g.hasMetric(fmt.Sprint("queries_in_flight ", blockedCount)) })
	expected := cluster.FormatAnswer(10, 20)
	requireBody(t, g.getRows(10, 20), http.StatusOK, expected)
	requireBody(t, g.get(g.listChunks("from=10").Chunks[0].URL), http.StatusOK, expected)
	requireBody(t, g.send(http.MethodPost, datasetPath+"/query?from=10&require_agreement=false", nil), http.StatusOK, []byte("2 10 20 \n"))
}
