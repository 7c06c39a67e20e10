package driver

import (
	"crypto/tls"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/handshake"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/process/processtest"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

func newIdleDriver(t *testing.T) *Driver {
	return New(processtest.New(t), schedulercore.Config{}, schedulercore.NewMachine(placement.New()), nil)
}

func TestQueuedEventsShareOneHoldOfTheMutex(t *testing.T) {
	s := newIdleDriver(t)
	const eventCount = 1000
	var callers sync.WaitGroup
	var order []int
	// hasProposedCycle is reset at the end of each hold.
	sharedCount := 0
	s.mutex.Lock()
	for index := range eventCount {
		callers.Go(func() {
			s.WorkerQueue.RunEvent(func(View) {
				if order = append(order, index); s.hasProposedCycle {
					sharedCount++
				}
				s.hasProposedCycle = true
			})
		})
		for s.WorkerQueue.countPending() <= index {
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
	s := newIdleDriver(t)
	const eventCount = 1000
	var callers sync.WaitGroup
	var finishedCount atomic.Int64
	s.mutex.Lock()
	for range eventCount {
		callers.Go(func() { s.WorkerQueue.RunEvent(func(View) { finishedCount.Add(1) }) })
	}
	for s.WorkerQueue.countPending() < eventCount {
		runtime.Gosched()
	}
	limiter := handshake.NewLimiter(s.process, handshake.Config{WaitForCore: s.WaitForWorkerEvents})
	near, far := net.Pipe()
	defer near.Close()
	defer far.Close()
	serverTLS := s.process.Credentials.PublicServerTLS()
	serverTLS.GetConfigForClient = limiter.WaitForHandshakeSlot
	go func() {
		_, _ = tls.Client(near, s.process.Credentials.ClientTLS(pki.RoleScheduler, "")).Read(make([]byte, 1))
	}()
	require.NoError(t, tls.Server(far, serverTLS).HandshakeContext(t.Context()), "a client must not wait for the core")
	time.AfterFunc(50*time.Millisecond, s.mutex.Unlock)
	require.NoError(t, limiter.WaitForWorkerDial(t.Context()))
	assert.EqualValues(t, eventCount, finishedCount.Load())
	callers.Wait()
}
