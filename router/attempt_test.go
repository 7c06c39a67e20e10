package router

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/gatewaycore"
	"github.com/fathom-archive/chunksched/internal/gateway/workerclient"
)

func startWorker(t *testing.T, handler http.HandlerFunc) (*httptest.Server, *workerclient.Pool, *Worker) {
	server := httptest.NewTLSServer(handler)
	t.Cleanup(server.Close)
	config := server.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	config.ServerName = "127.0.0.1"
	pool := workerclient.NewPool(8, func(target workerclient.Target) (*workerclient.Connection, error) {
		return workerclient.Dial(context.Background(), target.Address, config)
	})
	t.Cleanup(pool.Close)
	return server, pool, &Worker{Name: "worker", Address: server.Listener.Addr().String()}
}

func TestPartialAnswerMustHaveTheRequestedRange(t *testing.T) {
	var contentRange atomic.Value
	_, pool, worker := startWorker(t, func(writer http.ResponseWriter, request *http.Request) {
		assert.Equal(t, "bytes=12-15", request.Header.Get("Range"))
		writer.Header().Set("Content-Range", contentRange.Load().(string))
		writer.WriteHeader(http.StatusPartialContent)
		_, _ = io.WriteString(writer, "four")
	})
	stream := &replicaStream{chunk: &Chunk{Size: 100}, target: readTarget{from: 10, to: 16}, offset: 2}
	for value, expected := range map[string]gatewaycore.Outcome{
		"bytes 12-15/100": gatewaycore.Succeeded, "bytes 10-13/100": gatewaycore.Missing, "bytes 12-15/99": gatewaycore.Missing, "": gatewaycore.Missing,
	} {
		contentRange.Store(value)
		started := newProbe(worker)
		stream.buildBytesRequest(started)
		require.True(t, started.runExchange(t.Context(), pool))
		started.releaseConnection()
		assert.Equal(t, expected, started.outcome, "Content-Range %q", value)
	}
}

func TestClosedIdleConnectionsAreNotAFailure(t *testing.T) {
	var mustAbort atomic.Bool
	server, pool, worker := startWorker(t, func(writer http.ResponseWriter, _ *http.Request) {
		if mustAbort.Load() {
			panic(http.ErrAbortHandler)
		}
		_, _ = io.WriteString(writer, "answer")
	})
	runAttempt := func() *attempt {
		started := newProbe(worker)
		if !started.tryExchange(pool, time.Now().Add(time.Minute)) {
			require.True(t, started.runExchange(t.Context(), pool))
		}
		return started
	}
	completeAttempts := func(attempts ...*attempt) {
		for _, finished := range attempts {
			require.Equal(t, gatewaycore.Succeeded, finished.outcome, finished.detail)
			finished.drainBody(t.Context())
			finished.releaseConnection()
		}
	}
	completeAttempts(runAttempt(), runAttempt(), runAttempt(), runAttempt())
	server.CloseClientConnections()
	completeAttempts(runAttempt())

	mustAbort.Store(true)
	assert.Equal(t, gatewaycore.Broken, runAttempt().outcome, "a new connection that breaks is the worker's failure")
}
