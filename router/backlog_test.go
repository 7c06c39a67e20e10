package router

import (
	"context"
	"os"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
	"github.com/fathom-archive/chunksched/internal/routing/workerclient"
)

// backlogReadCount exceeds the burst of the retry budget.
const backlogReadCount = 200

// buildSnapshot returns a snapshot with one chunk on three workers.
func buildSnapshot(t *testing.T) *Snapshot {
	cluster := fakecluster.New(t, map[string]string{"heartbeat_interval": "2s"})
	cluster.PutChunks(0, 10)
	return cluster.Snapshot()
}

// newOfflineRouter returns a router without a control stream, which can run in virtual time.
func newOfflineRouter(t *testing.T, current *Snapshot, dial func(workerclient.Target) (*workerclient.Connection, error)) *Router {
	router, err := New(Config{CacheSize: NoCache})
	require.NoError(t, err)
	router.selector, router.pool = gatewaycore.NewSelector(current, ""), workerclient.NewPool(DefaultMaxIdleConnections, dial)
	router.published.Load().View = gatewaycore.View{Snapshot: current, FreshUntil: current.Settings().GraceWindow}
	return router
}

func pinQuery(t *testing.T, router *Router) *Query {
	query, err := router.Pin(t.Context(), 0)
	require.NoError(t, err)
	return query
}

// startUnansweredReads starts reads that must still be waiting when stop cancels them.
func startUnansweredReads(t *testing.T, query *Query) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var reads sync.WaitGroup
	for range backlogReadCount {
		reads.Go(func() {
			_, err := query.OpenRows(ctx, query.Snapshot().Lookup(fakecluster.Dataset, 0), 0, 10)
			assert.ErrorIs(t, err, context.Canceled)
		})
	}
	return func() { cancel(); reads.Wait() }
}

// newSilentRouter returns an offline router whose dials time out at the end of the test.
func newSilentRouter(t *testing.T, current *Snapshot) *Router {
	return newOfflineRouter(t, current, func(workerclient.Target) (*workerclient.Connection, error) {
		<-t.Context().Done()
		return nil, os.ErrDeadlineExceeded
	})
}

func TestQueuedAttemptsHaveNoGoroutines(t *testing.T) {
	current := buildSnapshot(t)
	synctest.Test(t, func(t *testing.T) {
		router, goroutineCount := newSilentRouter(t, current), runtime.NumGoroutine()
		stop := startUnansweredReads(t, pinQuery(t, router))
		time.Sleep(3 * current.Settings().HeartbeatInterval)
		assert.Equal(t, 3*backlogReadCount, router.pool.WaiterCount())
		assert.Less(t, runtime.NumGoroutine()-goroutineCount, 2*backlogReadCount)
		stop()
		assert.Zero(t, router.pool.WaiterCount())
	})
}
