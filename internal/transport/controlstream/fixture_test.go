package controlstream

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	"github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

const waitTimeout = 2 * time.Minute

// A test has the short interval only if it waits for a timeout.
const shortInterval, longInterval = 50 * time.Millisecond, 15 * time.Second

func newWelcome(heartbeatInterval time.Duration) *pb.Welcome {
	return &pb.Welcome{
		ProtocolVersion: nodeprotocol.ProtocolVersion,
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
	// measureRoundTrip, if not nil, replaces the kernel's measurement.
	measureRoundTrip func(net.Conn) time.Duration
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
	require.NoError(f.t, credentials.SetSchedulers(f.addresses, ""))
	client, err := NewClient(credentials, slog.New(slog.DiscardHandler))
	require.NoError(f.t, err)
	client.heartbeatInterval.Store(int64(f.heartbeatInterval))
	if f.measureRoundTrip != nil {
		client.measureRoundTrip = f.measureRoundTrip
	}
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
