package router

import (
	"context"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	gatewaycore "github.com/fathom-archive/chunksched/internal/gateway/core"
	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	workerclient "github.com/fathom-archive/chunksched/internal/gateway/pool"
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

// greedyReceiver keeps every connection.
type greedyReceiver struct{}

func (greedyReceiver) TakeConnection(*workerclient.Connection) bool { return true }
func (greedyReceiver) HandleDialError(*workerclient.DialError)      {}

// addWaiters queues waiterCount waiters at each replica, ahead of every query.
func addWaiters(router *Router, waiterCount int) (removeWaiters func()) {
	current := router.selector.Snapshot()
	var waiters []*workerclient.Waiter
	for _, id := range current.Lookup(fakecluster.Dataset, 0).Replicas {
		for range waiterCount {
			waiter := &workerclient.Waiter{Receiver: greedyReceiver{}, Rank: -time.Second}
			router.pool.AddWaiter(getTarget(current.Worker(id)), waiter)
			waiters = append(waiters, waiter)
		}
	}
	return func() {
		for _, waiter := range waiters {
			router.pool.RemoveWaiter(waiter)
		}
	}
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

func TestBacklogSuspendsReadAhead(t *testing.T) {
	current := buildSnapshot(t)
	chunks := slices.Repeat([]*Chunk{current.Lookup(fakecluster.Dataset, 0)}, 10)
	for waiterCount, expectedReads := range map[int]int64{1: readAheadChunks, backlogWaiterCount: 1} {
		synctest.Test(t, func(t *testing.T) {
			router, reads := newSilentRouter(t, current), new(counterSpy)
			router.metrics.attempts[gatewaycore.FirstAttempt] = reads
			defer addWaiters(router, waiterCount)()
			query := pinQuery(t, router)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			for _, err := range OpenInOrder(ctx, slices.Values(chunks), func(ctx context.Context, chunk *Chunk) (*Reader, error) {
				return query.OpenRows(ctx, chunk, 0, 10)
			}) {
				assert.ErrorIs(t, err, context.DeadlineExceeded)
			}
			assert.Equal(t, expectedReads, reads.count.Load())
		})
	}
}

func TestDeferredChunksAreOpenedTogetherAfterTheFirst(t *testing.T) {
	current := buildSnapshot(t)
	synctest.Test(t, func(t *testing.T) {
		router, startedAt := newSilentRouter(t, current), time.Now()
		defer addWaiters(router, backlogWaiterCount)()
		var openTimes []time.Duration
		for _, err := range OpenInOrder(t.Context(), slices.Values([]*Chunk{{}, {}, {}}), func(ctx context.Context, _ *Chunk) (*Reader, error) {
			err := router.deferReadAhead(ctx)
			time.Sleep(time.Second)
			return new(Reader), err
		}) {
			require.NoError(t, err)
			openTimes = append(openTimes, time.Since(startedAt))
		}
		assert.Equal(t, []time.Duration{time.Second, 2 * time.Second, 2 * time.Second}, openTimes)
	})
}

// channelPacer delays every read, and passes its resume function to the test.
type channelPacer chan func()

func (p channelPacer) TryContinue(_ time.Duration, resume func()) bool {
	p <- resume
	return false
}

func TestDelayedReadsLeaveConnectionsIdleUntilThePacerResumesThem(t *testing.T) {
	current := buildSnapshot(t)
	synctest.Test(t, func(t *testing.T) {
		outageEnd, pacer := time.Now().Add(3*current.Settings().HeartbeatInterval), make(channelPacer, backlogReadCount)
		router := newOfflineRouter(t, current, func(workerclient.Target) (*workerclient.Connection, error) {
			if remaining := time.Until(outageEnd); remaining > 0 {
				time.Sleep(remaining)
				return new(workerclient.Connection), nil
			}
			<-t.Context().Done()
			return nil, os.ErrDeadlineExceeded
		})
		router.config.Pacer = pacer
		defer startUnansweredReads(t, pinQuery(t, router))()
		time.Sleep(time.Until(outageEnd))
		synctest.Wait()
		require.Len(t, pacer, backlogReadCount)
		assert.Zero(t, router.pool.WaiterCount())
		idleCount := 0
		for _, id := range current.Lookup(fakecluster.Dataset, 0).Replicas {
			for router.pool.TakeIdle(getTarget(current.Worker(id))) != nil {
				idleCount++
			}
		}
		assert.Equal(t, 12, idleCount, "four dials to each replica")
		(<-pacer)()
		assert.Equal(t, 3, router.pool.WaiterCount(), "the attempts of one read")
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
		defer addWaiters(router, 1000)()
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
