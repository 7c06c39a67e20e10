package handshake

import (
	"context"
	"crypto/tls"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/process/processtest"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

func TestThrottleLetsOtherGoroutinesRunDuringABurst(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const burstSize = 5000
	var priority throttle
	var arrivedCount, finishedCount atomic.Int64
	var burst sync.WaitGroup
	defer burst.Wait()
	start := make(chan struct{})
	for range burstSize {
		burst.Go(func() {
			arrivedCount.Add(1)
			<-start
			priority.wait(messageCost)
			finishedCount.Add(1)
		})
	}
	for arrivedCount.Load() < burstSize {
		runtime.Gosched()
	}
	close(start)
	turnCount := 0
	for ; finishedCount.Load() < burstSize; turnCount++ {
		runtime.Gosched()
	}
	// Without the throttle, the whole burst runs within a few turns.
	assert.Greater(t, turnCount, burstSize/200)
}

func TestOnlyWorkersWaitForWorkersHandshakes(t *testing.T) {
	var hasRefusedWorker atomic.Bool
	s := NewLimiter(processtest.New(t), Config{CanServeWorkers: func() bool { return false }, OnRefusedWorker: func() { hasRefusedWorker.Store(true) }})
	s.workerSlots, s.recoveryHandshakes = semaphore.NewWeighted(0), rate.NewLimiter(0, 1)
	serverTLS := s.process.Credentials.PublicServerTLS()
	serverTLS.GetConfigForClient = s.WaitForHandshakeSlot
	runHandshake := func(protocols ...string) (isThrottled bool, err error) {
		near, far := net.Pipe()
		defer near.Close()
		defer far.Close()
		clientTLS, accepted := s.process.Credentials.ClientTLS(pki.RoleScheduler, ""), &throttledConn{Conn: far}
		clientTLS.NextProtos = protocols
		go func() { _, _ = tls.Client(near, clientTLS).Read(make([]byte, 1)) }()
		err = tls.Server(accepted, serverTLS).HandshakeContext(context.WithoutCancel(t.Context()))
		return accepted.throttle.Load() != nil, err
	}
	isThrottled, err := runHandshake(nodeprotocol.WorkerALPN, "h2")
	require.ErrorContains(t, err, "no TLS handshake slot")
	assert.True(t, isThrottled)
	assert.True(t, hasRefusedWorker.Load())
	_, err = runHandshake(nodeprotocol.WorkerALPN, "h2")
	require.ErrorContains(t, err, "without a leader")
	isThrottled, err = runHandshake("h2")
	require.NoError(t, err)
	assert.False(t, isThrottled)
}

func TestHandshakeSlotIsReleasedByItsEndOrByTimeout(t *testing.T) {
	s := NewLimiter(processtest.New(t), Config{})
	synctest.Test(t, func(t *testing.T) {
		s.clientSlots = semaphore.NewWeighted(1)
		ctx, finishHandshake := context.WithCancel(t.Context())
		startedAt := time.Now()
		require.NoError(t, s.acquireHandshakeSlot(ctx, s.clientSlots, s.clientGate))
		finishHandshake()
		require.NoError(t, s.acquireHandshakeSlot(t.Context(), s.clientSlots, s.clientGate))
		assert.Zero(t, time.Since(startedAt))
		require.NoError(t, s.acquireHandshakeSlot(t.Context(), s.clientSlots, s.clientGate))
		assert.Equal(t, handshakeSlotTimeout, time.Since(startedAt))

		require.NoError(t, s.clientSlots.Acquire(t.Context(), 1))
		require.ErrorContains(t, s.acquireHandshakeSlot(t.Context(), s.clientSlots, s.clientGate), "no TLS handshake slot")
		_, err := s.WaitForHandshakeSlot(&tls.ClientHelloInfo{ServerName: s.process.Name + ".scheduler"})
		assert.NoError(t, err, "a peer must not wait for a slot")
	})
}
