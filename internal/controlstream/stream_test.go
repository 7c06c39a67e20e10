package controlstream

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/assignment"
	"github.com/fathom-archive/chunksched/internal/httpserver"
	"github.com/fathom-archive/chunksched/internal/pki"
	"github.com/fathom-archive/chunksched/internal/pki/pkitest"
	"github.com/fathom-archive/chunksched/internal/settings"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	"github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

const waitTimeout = 2 * time.Minute

// A test has the short interval only if it waits for a timeout.
const shortInterval, longInterval = 50 * time.Millisecond, 15 * time.Second

func newWelcome(heartbeatInterval time.Duration) *pb.Welcome {
	return &pb.Welcome{
		ProtocolVersion: assignment.ProtocolVersion,
		Settings:        &pb.Settings{Values: map[string]string{"heartbeat_interval": heartbeatInterval.String()}},
	}
}

// slowVersion has sources on every scheduler, after more than minTimeout.
const slowVersion = 100

// scriptedScheduler hands each stream to the test after it has read the Hello.
type scriptedScheduler struct {
	chunkschedv1connect.UnimplementedNodeServiceHandler
	name    string
	streams chan<- *acceptedStream
	// knownVersion is the only version that has sources.
	knownVersion uint64
}

type acceptedStream struct {
	chunkschedv1connect.NodeServiceStreamWorkerServerStream
	scheduler string
	result    chan error
	// sending keeps the handler from returning while the test uses its stream.
	sending sync.Mutex
	ended   bool
}

func (s *acceptedStream) Send(update *pb.WorkerUpdate) error {
	s.sending.Lock()
	defer s.sending.Unlock()
	if s.ended {
		return net.ErrClosed
	}
	return s.NodeServiceStreamWorkerServerStream.Send(update)
}

func (s *scriptedScheduler) StreamWorker(ctx context.Context, stream chunkschedv1connect.NodeServiceStreamWorkerServerStream) error {
	if message, err := stream.Receive(); err != nil || message.GetHello() == nil {
		return connect.NewError(connect.CodeInvalidArgument, "expected a Hello")
	}
	accepted := &acceptedStream{NodeServiceStreamWorkerServerStream: stream, scheduler: s.name, result: make(chan error, 1)}
	defer func() { accepted.sending.Lock(); accepted.ended = true; accepted.sending.Unlock() }()
	s.streams <- accepted
	select {
	case err := <-accepted.result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *scriptedScheduler) StreamGateway(ctx context.Context, stream chunkschedv1connect.NodeServiceStreamGatewayServerStream) error {
	err := stream.Send(&pb.GatewayUpdate{Update: &pb.GatewayUpdate_Welcome{Welcome: newWelcome(shortInterval)}})
	if err == nil {
		<-ctx.Done()
	}
	return err
}

func (s *scriptedScheduler) GetChunkSources(_ context.Context, request *pb.GetChunkSourcesRequest) (*pb.GetChunkSourcesResponse, error) {
	if request.Version == slowVersion {
		time.Sleep(minTimeout + 500*time.Millisecond)
	} else if request.Version != s.knownVersion {
		return nil, connect.NewError(connect.CodeNotFound, "unknown version")
	}
	return &pb.GetChunkSourcesResponse{Url: s.name}, nil
}

// recorder is a Handler that passes its events to the test.
type recorder[Update any] struct {
	onConnected func()
	updates     chan Update
	errors      chan error
	// timeouts has the handshake timeouts. A busy machine can cause them at shortInterval.
	timeouts chan error
}

func newRecorder[Update any]() *recorder[Update] {
	return &recorder[Update]{updates: make(chan Update, 4096), errors: make(chan error, 4096), timeouts: make(chan error, 4096)}
}

func (r *recorder[Update]) Connected()             { r.onConnected() }
func (r *recorder[Update]) Received(update Update) { r.updates <- update }
func (r *recorder[Update]) Disconnected(err error) {
	if errors.Is(err, errHandshakeTimeout) {
		r.timeouts <- err
	} else {
		r.errors <- err
	}
}

func receiveValue[T any](t *testing.T, values <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-values:
	case <-time.After(waitTimeout):
		t.Fatalf("no %T within %s", value, waitTimeout)
	}
	return value
}

type fixture struct {
	*recorder[*pb.WorkerUpdate]
	t                 *testing.T
	cluster           *pkitest.Cluster
	schedulers        []*pki.Credentials
	addresses         []string
	streams           chan *acceptedStream
	stream            *WorkerStream
	heartbeatInterval time.Duration
}

func newFixture(t *testing.T, schedulerCount int) *fixture {
	t.Parallel()
	f := &fixture{recorder: newRecorder[*pb.WorkerUpdate](), t: t, heartbeatInterval: longInterval, cluster: pkitest.New(t), streams: make(chan *acceptedStream, 4096)}
	for index := range schedulerCount {
		scheduler := &scriptedScheduler{name: fmt.Sprint("s", index), streams: f.streams, knownVersion: uint64(index)}
		server, mux := connect.NewServer(), http.NewServeMux()
		chunkschedv1connect.RegisterNodeServiceHandler(server, scheduler)
		connecthttp.Mount(mux, server, httpserver.ConnectOptions()...)
		credentials := f.cluster.Issue(pki.RoleScheduler, scheduler.name)
		f.schedulers = append(f.schedulers, credentials)
		f.addresses = append(f.addresses, pkitest.Serve(t, credentials.PublicServerTLS(), credentials.Require(mux)))
	}
	return f
}

func (f *fixture) newClient() *Client {
	credentials := f.cluster.Issue(pki.RoleWorker, "w1")
	require.NoError(f.t, credentials.SetSchedulers(f.addresses))
	client, err := NewClient(credentials, slog.New(slog.DiscardHandler))
	require.NoError(f.t, err)
	client.heartbeatInterval.Store(int64(f.heartbeatInterval))
	return client
}

func runUntilCleanup(t *testing.T, run func(context.Context)) {
	var running sync.WaitGroup
	running.Go(func() { run(t.Context()) })
	t.Cleanup(running.Wait)
}

func newReport(sequence uint64) *pb.WorkerMessage {
	return &pb.WorkerMessage{Message: &pb.WorkerMessage_Report{Report: &pb.WorkerReport{Sequence: sequence, Complete: make([]uint64, 2000)}}}
}

func (f *fixture) startWorker() {
	f.stream = NewWorkerStream(f.newClient(), f)
	f.onConnected = func() {
		f.stream.Send(newReport(0)) // A report before the Hello must be discarded.
		f.stream.Send(&pb.WorkerMessage{Message: &pb.WorkerMessage_Hello{Hello: &pb.Hello{}}})
	}
	runUntilCleanup(f.t, f.stream.Run)
}

func (f *fixture) establishStream() *acceptedStream {
	f.t.Helper()
	var accepted *acceptedStream
	for deadline := time.After(waitTimeout); ; {
		select {
		case accepted = <-f.streams:
			// If this handshake has timed out, the node opens another stream.
			_ = accepted.Send(&pb.WorkerUpdate{Update: &pb.WorkerUpdate_Welcome{Welcome: newWelcome(f.heartbeatInterval)}})
		case update := <-f.updates:
			require.NotNil(f.t, update.GetWelcome())
			return accepted
		case <-deadline:
			f.t.Fatalf("no stream within %s", waitTimeout)
		}
	}
}

func sendHeartbeat(t *testing.T, stream *acceptedStream, number uint64) {
	require.NoError(t, stream.Send(&pb.WorkerUpdate{Update: &pb.WorkerUpdate_Heartbeat{Heartbeat: &pb.Heartbeat{Number: number}}}))
}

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
			response, err := client.GetChunkSources(t.Context(), version)
			require.NoError(t, err)
			assert.Equal(t, fmt.Sprint("s", version), response.Url)
		}
		_, err := client.GetChunkSources(t.Context(), 9)
		assert.Equal(t, connect.CodeNotFound, connect.CodeOf(err))
	}
	assert.Empty(t, f.errors, "unary calls must leave the shared connection open")
	assert.Empty(t, f.timeouts)
	f.schedulers[1].SetRevokedNames([]string{"w1"})
	_, err := f.newClient().GetChunkSources(t.Context(), 9)
	assert.Equal(t, connect.CodePermissionDenied, connect.CodeOf(err))
}

func TestGetChunkSourcesAdaptsToSlowScheduler(t *testing.T) {
	f := newFixture(t, 1)
	f.heartbeatInterval = shortInterval
	client := f.newClient()
	_, err := client.GetChunkSources(t.Context(), slowVersion)
	for retryCount := 0; err != nil && retryCount < 6; retryCount++ {
		_, err = client.GetChunkSources(t.Context(), slowVersion)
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
