package router_test

import (
	"context"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	"github.com/fathom-archive/chunksched/router"
)

func TestTricklingWorkerIsReplacedInMidStream(t *testing.T) {
	r := startRouter(t, map[string]string{"heartbeat_interval": "1s"}, router.Config{})
	var isReplaceable atomic.Bool
	r.cluster.SetFaults(func(*fakecluster.Worker, uint64) fakecluster.Fault {
		if isReplaceable.Load() {
			return fakecluster.Fault{}
		}
		return fakecluster.Fault{TrickleInterval: 5 * time.Millisecond}
	})
	query, chunk := r.pinNewest()
	// The first worker would take 27 minutes.
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	reader, err := query.OpenRows(ctx, chunk, 0, 5000)
	require.NoError(t, err)
	defer reader.Close()
	isReplaceable.Store(true)
	content, err := io.ReadAll(reader)
	require.NoError(t, err)
	assert.True(t, slices.Equal(fakecluster.FormatRows(1, 0, 5000), content))
}

func TestLosingAttemptsKeepTheirConnections(t *testing.T) {
	const roundCount = 20
	r := startRouter(t, map[string]string{"heartbeat_interval": "1m", "repair_delay": "10m"}, router.Config{})
	query, chunk := r.pinNewest()
	// These reads set the hedge delay.
	for range 500 {
		require.NoError(t, r.readRows(query, chunk))
	}
	release := make(chan struct{})
	var mustBlock atomic.Bool
	r.cluster.SetFaults(func(*fakecluster.Worker, uint64) fakecluster.Fault {
		if mustBlock.Swap(false) {
			<-release
		}
		return fakecluster.Fault{}
	})
	handshakeCount := r.getCounter("handshakes_total", "")
	for range roundCount {
		mustBlock.Store(true)
		require.NoError(t, r.readRows(query, chunk))
		release <- struct{}{}
		// These reads earn the next hedge, and reach every worker.
		for range 50 {
			require.NoError(t, r.readRows(query, chunk))
		}
	}
	assert.GreaterOrEqual(t, r.getCounter("attempts_total", "")-r.getCounter("attempts_total", "first"), float64(roundCount))
	assert.Less(t, r.getCounter("handshakes_total", "")-handshakeCount, float64(roundCount))
}

func TestCancellationEndsBlockedRead(t *testing.T) {
	r := startRouter(t, map[string]string{"heartbeat_interval": "1h", "repair_delay": "10h", "grace_window": "10h"}, router.Config{})
	r.cluster.SetFaults(func(*fakecluster.Worker, uint64) fakecluster.Fault {
		return fakecluster.Fault{BreakAfter: 20000, Stall: true}
	})
	query, chunk := r.pinNewest()
	ctx, cancel := context.WithCancel(t.Context())
	reader, err := query.OpenRows(ctx, chunk, 0, 5000)
	require.NoError(t, err)
	defer reader.Close()
	_, err = io.CopyN(io.Discard, reader, 100)
	require.NoError(t, err)
	time.AfterFunc(10*time.Millisecond, cancel)
	_, err = io.ReadAll(reader)
	assert.ErrorIs(t, err, context.Canceled)
}
