package scheduler

import (
	"context"
	"crypto/tls"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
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

func TestQueuedEventsShareOneHoldOfTheMutex(t *testing.T) {
	s := newUnstartedServer(t)
	const eventCount = 1000
	var callers sync.WaitGroup
	var order []int
	// hasProposedCycle is reset at the end of each hold.
	sharedCount := 0
	s.mutex.Lock()
	for index := range eventCount {
		callers.Go(func() {
			s.runQueuedEvent(&s.workerQueue, func(time.Duration) {
				if order = append(order, index); s.hasProposedCycle {
					sharedCount++
				}
				s.hasProposedCycle = true
			})
		})
		for s.workerQueue.countPending() <= index {
			runtime.Gosched()
		}
	}
	s.mutex.Unlock()
	callers.Wait()
	assert.Len(t, order, eventCount)
	assert.IsIncreasing(t, order)
	assert.Greater(t, sharedCount, eventCount/2)
}

func TestHandshakesWaitWhileTheCoreIsBehind(t *testing.T) {
	s := newUnstartedServer(t)
	const eventCount = 1000
	var callers sync.WaitGroup
	var finishedCount atomic.Int64
	s.mutex.Lock()
	for range eventCount {
		callers.Go(func() { s.runQueuedEvent(&s.workerQueue, func(time.Duration) { finishedCount.Add(1) }) })
	}
	for s.workerQueue.countPending() < eventCount {
		runtime.Gosched()
	}
	require.NoError(t, s.clientGate.waitForHandshake(t.Context()))
	time.AfterFunc(50*time.Millisecond, s.mutex.Unlock)
	require.NoError(t, s.workerGate.waitForHandshake(t.Context()))
	assert.EqualValues(t, eventCount, finishedCount.Load())
	callers.Wait()
}

func TestOnlyWorkersWaitForWorkersHandshakes(t *testing.T) {
	s := newUnstartedServer(t)
	// The zero node knows no leader.
	s.node, s.workerHandshakeSlots, s.recoveryHandshakes = &consensus.Node{}, semaphore.NewWeighted(0), rate.NewLimiter(0, 1)
	serverTLS := s.credentials.PublicServerTLS()
	serverTLS.GetConfigForClient = s.admitHandshake
	runHandshake := func(protocols ...string) (isThrottled bool, err error) {
		near, far := net.Pipe()
		defer near.Close()
		defer far.Close()
		clientTLS, accepted := s.credentials.ClientTLS(pki.RoleScheduler, ""), &throttledConn{Conn: far}
		clientTLS.NextProtos = protocols
		go func() { _, _ = tls.Client(near, clientTLS).Read(make([]byte, 1)) }()
		err = tls.Server(accepted, serverTLS).HandshakeContext(context.WithoutCancel(t.Context()))
		return accepted.throttle.Load() != nil, err
	}
	isThrottled, err := runHandshake(nodeprotocol.WorkerALPN, "h2")
	require.ErrorContains(t, err, "no TLS handshake slot")
	assert.True(t, isThrottled)
	assert.True(t, s.hasRefusedWorker.Load())
	_, err = runHandshake(nodeprotocol.WorkerALPN, "h2")
	require.ErrorContains(t, err, "without a leader")
	isThrottled, err = runHandshake("h2")
	require.NoError(t, err)
	assert.False(t, isThrottled)
}
