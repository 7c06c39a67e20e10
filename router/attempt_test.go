package router

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
	"github.com/fathom-archive/chunksched/internal/routing/workerclient"
)

func startWorker(t *testing.T, handler http.HandlerFunc) (*httptest.Server, *workerclient.Pool, *Worker) {
	server := httptest.NewTLSServer(handler)
	t.Cleanup(server.Close)
	config := server.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	config.ServerName = "127.0.0.1"
	pool := workerclient.NewPool(8, func(target workerclient.Target) (*workerclient.Connection, error) {
		plain, err := net.Dial("tcp", target.Address)
		if err != nil {
			return nil, err
		}
		return workerclient.Handshake(context.Background(), plain, target, config)
	})
	t.Cleanup(pool.Close)
	return server, pool, &Worker{Name: "worker", Address: server.Listener.Addr().String()}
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
