package router

import (
	"context"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	"github.com/fathom-archive/chunksched/internal/gatewaycore"
	"github.com/fathom-archive/chunksched/internal/workerclient"
)

// backlogReadCount exceeds the burst of the hedge budget.
const backlogReadCount = 200

// buildSnapshot returns a snapshot with one chunk on three workers.
func buildSnapshot(t *testing.T) *Snapshot {
	cluster := fakecluster.New(t, map[string]string{"heartbeat_interval": "2s"})
	cluster.PutChunks(0, 10)
	return cluster.Snapshot()
}

// newOfflineRouter returns a router without a control stream, which can run in virtual time.
func newOfflineRouter(t *testing.T, current *Snapshot, dial func(workerclient.Target) (*workerclient.Connection, error)) *Router {
	router, err := New(Config{})
	require.NoError(t, err)
	router.selector, router.pool = gatewaycore.NewSelector(current), workerclient.NewPool(DefaultMaxIdleConnections, dial)
	router.published.Load().Snapshot = current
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

// startWaiters queues waiterCount callers at each replica, ahead of every query.
func startWaiters(t *testing.T, router *Router, waiterCount int) *sync.WaitGroup {
	current, waiters := router.selector.Snapshot(), new(sync.WaitGroup)
	for _, id := range current.Lookup(fakecluster.Dataset, 0).Replicas {
		for range waiterCount {
			waiters.Go(func() { _, _ = router.pool.Acquire(t.Context(), getTarget(current.Worker(id)), -time.Second) })
		}
	}
	return waiters
}

func TestOnlyNewQueriesReuseASharedRefusal(t *testing.T) {
	current := buildSnapshot(t)
	synctest.Test(t, func(t *testing.T) {
		var dialCount atomic.Int64
		router := newOfflineRouter(t, current, func(workerclient.Target) (*workerclient.Connection, error) {
			dialCount.Add(1)
			time.Sleep(time.Millisecond)
			return nil, syscall.ECONNREFUSED
		})
		// The duration exceeds the pool's redial interval, and twice it is within the refusal's lifetime.
		countDials := func(query *Query) int64 {
			dialCount.Store(0)
			defer startUnansweredReads(t, query)()
			time.Sleep(55 * time.Millisecond)
			return dialCount.Load()
		}
		oldQuery := pinQuery(t, router)
		time.Sleep(refusalReuseHeartbeats * current.Settings().HeartbeatInterval)
		// After a first refusal, two waiters share the next dial.
		startWaiters(t, router, 1).Wait()
		startWaiters(t, router, 2).Wait()
		assert.Zero(t, countDials(pinQuery(t, router)), "dials of a new query")
		assert.Positive(t, countDials(oldQuery), "dials of an old query")
	})
}

type counterSpy struct {
	prometheus.Counter
	count atomic.Int64
}

func (c *counterSpy) Inc() { c.count.Add(1) }

func TestReadQueuedAtALiveWorkerPostponesItsBypass(t *testing.T) {
	current := buildSnapshot(t)
	heartbeat := current.Settings().HeartbeatInterval
	synctest.Test(t, func(t *testing.T) {
		router := newOfflineRouter(t, current, func(workerclient.Target) (*workerclient.Connection, error) {
			time.Sleep(heartbeat / 10)
			return new(workerclient.Connection), nil
		})
		// The last dials must end within the bubble.
		t.Cleanup(func() { time.Sleep(heartbeat) })
		// These waiters take every new connection.
		startWaiters(t, router, 1000)
		synctest.Wait()
		defer startUnansweredReads(t, pinQuery(t, router))()
		bypasses := new(counterSpy)
		router.metrics.attempts[gatewaycore.BypassAttempt] = bypasses
		time.Sleep(3*heartbeat - time.Millisecond)
		assert.Zero(t, bypasses.count.Load())
		time.Sleep(heartbeat / 2)
		assert.Positive(t, bypasses.count.Load())
	})
}
