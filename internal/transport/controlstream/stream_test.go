package controlstream

import (
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestUpdatesArriveInOrderAfterLongSilence(t *testing.T) {
	f := newFixture(t, 2)
	f.heartbeatInterval = shortInterval
	f.startWorker()
	accepted := f.establishStream()
	timeoutCount := len(f.timeouts)
	time.Sleep(f.stream.client.getTimeout(timeoutCount) + 200*time.Millisecond)
	for number := range uint64(1000) {
		sendHeartbeat(t, accepted, number)
	}
	for number := range uint64(1000) {
		require.Equal(t, number, receiveValue(t, f.updates).GetHeartbeat().GetNumber())
	}
	assert.Empty(t, f.errors)
	assert.Len(t, f.timeouts, timeoutCount, "the handshake timeout must not end an established stream")
	assert.NoError(t, f.stream.Err())
}

func TestFailoverVisitsEveryScheduler(t *testing.T) {
	f := newFixture(t, 3)
	f.startWorker()
	first := f.establishStream()
	f.stream.Reconnect()
	second := f.establishStream()
	second.result <- connect.NewError(connect.CodeUnavailable, "shutting down")
	third := f.establishStream()
	assert.ElementsMatch(t, []string{"s0", "s1", "s2"}, []string{first.scheduler, second.scheduler, third.scheduler})
	assert.ErrorIs(t, receiveValue(t, f.errors), errReconnectRequested)
	assert.ErrorContains(t, receiveValue(t, f.errors), "shutting down")
	assert.Empty(t, f.errors)
	assert.Empty(t, f.timeouts)
}

func TestNodesOfOneSchedulerSpreadOverTheOthers(t *testing.T) {
	f := newFixture(t, 3)
	transitions := map[[2]string]bool{}
	// One order for all nodes gives at most three distinct transitions.
	for nodeCount := 0; len(transitions) <= 3; nodeCount++ {
		require.Less(t, nodeCount, 64, "each scheduler has one successor: %v", transitions)
		f.startWorker()
		first := f.establishStream()
		f.stream.Reconnect()
		transitions[[2]string{first.scheduler, f.establishStream().scheduler}] = true
	}
}

func TestDefaultPingsLeaveGatewaysTimeToReconnectAndIdleWorkersQuiet(t *testing.T) {
	const publicationDeadline, reconnectAllowance = 3 * time.Second, 750 * time.Millisecond
	interval := settings.Default().HeartbeatInterval
	idleTimeout, answerTimeout := getPingTimeouts(pki.RoleGateway, interval, 1)
	assert.LessOrEqual(t, idleTimeout+answerTimeout+reconnectAllowance, publicationDeadline)
	idleTimeout, _ = getPingTimeouts(pki.RoleWorker, interval, 0)
	assert.Greater(t, idleTimeout, interval)
}

func TestUnresponsiveSchedulersAreSkipped(t *testing.T) {
	f := newFixture(t, 1)
	f.heartbeatInterval = shortInterval
	// A listener that never accepts behaves like a paused process.
	paused, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { paused.Close() })
	f.addresses = append(f.addresses, paused.Addr().String())
	f.startWorker()
	f.establishStream()
	f.stream.Reconnect()
	assert.ErrorIs(t, receiveValue(t, f.errors), errReconnectRequested)
	for len(f.timeouts) > 0 {
		<-f.timeouts // An earlier one must not satisfy the assertion below.
	}

	receiveValue(t, f.streams) // This stream gets no Welcome.
	f.stream.Reconnect()
	assert.ErrorIs(t, receiveValue(t, f.timeouts), errHandshakeTimeout)
	f.establishStream()
	assert.Empty(t, f.errors, "Reconnect must not end a handshake")
}

// startRelay forwards connections to target, and discards its bytes once isCut is set.
func startRelay(t *testing.T, target string, isCut *atomic.Bool) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			node, err := listener.Accept()
			if err != nil {
				return
			}
			scheduler, err := net.Dial("tcp", target)
			if err != nil {
				return
			}
			go func() { _, _ = io.Copy(scheduler, node); scheduler.Close(); node.Close() }()
			go func() {
				for buffer := make([]byte, 4096); ; {
					count, err := scheduler.Read(buffer)
					if err != nil {
						return
					} else if !isCut.Load() {
						_, _ = node.Write(buffer[:count])
					}
				}
			}()
		}
	}()
	return listener.Addr().String()
}

func TestStreamEndsWhenItsSchedulerAnswersNoPing(t *testing.T) {
	f := newFixture(t, 1)
	var isCut atomic.Bool
	f.heartbeatInterval, f.addresses = shortInterval, []string{startRelay(t, f.addresses[0], &isCut)}
	f.startWorker()
	f.establishStream()
	isCut.Store(true)
	assert.ErrorContains(t, receiveValue(t, f.errors), "connection lost")
}

func TestSendNeverBlocksAndKeepsNewestReport(t *testing.T) {
	f := newFixture(t, 1)
	f.startWorker()
	accepted := f.establishStream()
	// These exceed the flow-control window, and the scheduler is not reading.
	const reportCount = 3000
	for sequence := range uint64(reportCount) {
		f.stream.Send(newReport(sequence + 1))
	}
	receivedCount := 0
	for previous := uint64(0); previous < reportCount; receivedCount++ {
		message, err := accepted.Receive()
		require.NoError(t, err)
		require.Greater(t, message.GetReport().GetSequence(), previous)
		previous = message.GetReport().GetSequence()
	}
	assert.Less(t, receivedCount, reportCount)
}

func TestRefusalsAreSurfaced(t *testing.T) {
	for message, provoke := range map[string]func(f *fixture){
		`worker "w1" is revoked`: func(f *fixture) {
			f.startWorker()
			f.establishStream()
			f.schedulers[0].SetRevokedNames([]string{"w1"})
		},
		"belongs to another cluster": func(f *fixture) {
			f.cluster = pkitest.New(f.t)
			f.startWorker()
		},
		"wrong cluster ID": func(f *fixture) {
			f.startWorker()
			receiveValue(f.t, f.streams).result <- connect.NewError(connect.CodeFailedPrecondition, "wrong cluster ID")
		},
		"protocol version 0": func(f *fixture) {
			f.startWorker()
			// The node may close the connection before Send returns.
			_ = receiveValue(f.t, f.streams).Send(&pb.WorkerUpdate{Update: &pb.WorkerUpdate_Welcome{Welcome: &pb.Welcome{}}})
		},
	} {
		t.Run(message, func(t *testing.T) {
			f := newFixture(t, 1)
			provoke(f)
			require.Eventually(t, func() bool { return errors.Is(f.stream.Err(), ErrRefused) }, waitTimeout, 5*time.Millisecond)
			assert.ErrorContains(t, f.stream.Err(), message)
			assert.Empty(t, f.updates)
		})
	}
}

func TestGatewayStreamLearnsHeartbeatInterval(t *testing.T) {
	f := newFixture(t, 1)
	client, events := f.newClient(), newRecorder[*pb.GatewayUpdate]()
	stream := NewGatewayStream(client, events)
	events.onConnected = func() { stream.Send(&pb.GatewayMessage{Message: &pb.GatewayMessage_Hello{Hello: &pb.Hello{}}}) }
	runUntilCleanup(t, stream.Run)
	assert.NotNil(t, receiveValue(t, events.updates).GetWelcome())
	assert.Equal(t, shortInterval, client.getHeartbeatInterval())
}

func TestGetChunkSourcesFailsOver(t *testing.T) {
	f := newFixture(t, 3)
	f.startWorker()
	f.establishStream()
	for _, client := range []*Client{f.stream.client, f.newClient()} {
		for version := range uint64(3) {
			response, err := client.GetChunkSources(t.Context(), version, 0)
			require.NoError(t, err)
			assert.Equal(t, fmt.Sprint("s", version), response.Url)
		}
		_, err := client.GetChunkSources(t.Context(), 9, 0)
		assert.Equal(t, connect.CodeNotFound, connect.CodeOf(err))
	}
	assert.Empty(t, f.errors, "unary calls must leave the shared connection open")
	assert.Empty(t, f.timeouts)
	f.schedulers[1].SetRevokedNames([]string{"w1"})
	_, err := f.newClient().GetChunkSources(t.Context(), 9, 0)
	assert.Equal(t, connect.CodePermissionDenied, connect.CodeOf(err))
}

func TestGetChunkSourcesAdaptsToSlowScheduler(t *testing.T) {
	f := newFixture(t, 1)
	f.heartbeatInterval = shortInterval
	client := f.newClient()
	_, err := client.GetChunkSources(t.Context(), slowVersion, 0)
	for retryCount := 0; err != nil && retryCount < 6; retryCount++ {
		_, err = client.GetChunkSources(t.Context(), slowVersion, 0)
	}
	assert.NoError(t, err)
}

func TestBackoffAndTimeoutAreBounded(t *testing.T) {
	assert.Zero(t, getBackoff(0, time.Second))
	assert.LessOrEqual(t, getBackoff(1, time.Second), time.Second/16)
	for retryCount := 5; retryCount < 200; retryCount++ {
		assert.InDelta(t, 750*time.Millisecond, getBackoff(retryCount, time.Second), float64(250*time.Millisecond))
	}
	f := newFixture(t, 3)
	f.heartbeatInterval = 2 * time.Second
	client := f.newClient()
	for timeoutCount, expected := range map[int]time.Duration{0: 4 * time.Second, 2: 4 * time.Second, 3: 8 * time.Second, 1000: maxTimeout} {
		assert.Equal(t, expected, client.getTimeout(timeoutCount))
	}
}
