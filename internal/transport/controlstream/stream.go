package controlstream

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	"github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

// ErrRefused marks an error that needs an operator: the node is revoked, belongs
// to another cluster, or has an incompatible version. The stream keeps retrying.
var ErrRefused = errors.New("refused")

var (
	errHandshakeTimeout   = errors.New("handshake timeout")
	errReconnectRequested = errors.New("the node requested a reconnect")
)

// Handler receives a stream's events, one at a time and in order, on the goroutine
// of Run. Its methods may call Send and Reconnect.
type Handler[Update any] interface {
	// Connected starts each connection. The handler must Send a Hello, now or soon,
	// and then a report.
	Connected()
	// Received delivers an update; the first of each connection is the Welcome.
	Received(update Update)
	// Disconnected follows each Connected exactly once.
	Disconnected(err error)
}

// Stream is a node's stream to whichever scheduler answers.
type Stream[Message NodeMessage, Update NodeUpdate] struct {
	client      *Client
	handler     Handler[Update]
	open        func(context.Context, chunkschedv1connect.NodeServiceClient) (rpcStream[Message, Update], error)
	getSettings func(Update) *pb.Settings

	nearest nearestSearch

	// outbox is nil between connections.
	outbox atomic.Pointer[outbox[Message]]
	// cancelEstablished is nil until the connection's Welcome.
	cancelEstablished atomic.Pointer[context.CancelCauseFunc]
	failure           atomic.Pointer[error]
	// failureMutex serializes recordFailure, which parallel dials call.
	failureMutex sync.Mutex
	// loggedErrors maps an address to the text of its last logged error.
	loggedErrors sync.Map
}

// Send queues a message and never blocks. A report replaces an unsent older one,
// and is discarded while there is no connection or before its Hello.
func (s *Stream[Message, Update]) Send(message Message) {
	if outbox := s.outbox.Load(); outbox != nil {
		outbox.put(message)
	}
}

// Reconnect ends the established stream and moves to the next scheduler. It never
// blocks, and does nothing during a handshake, which has its own timeout.
func (s *Stream[Message, Update]) Reconnect() {
	if cancel := s.cancelEstablished.Load(); cancel != nil {
		(*cancel)(errReconnectRequested)
	}
}

// Err returns nil while a stream is established, and otherwise the reason why
// none is, for readiness checks and status output. It may match ErrRefused.
func (s *Stream[Message, Update]) Err() error {
	if s.cancelEstablished.Load() != nil {
		return nil
	}
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	return errors.New("not yet connected to a scheduler")
}

// Run keeps the stream connected until ctx ends. Call it once.
func (s *Stream[Message, Update]) Run(ctx context.Context) {
	// retryCount and timeoutCount count since the last stream that lasted.
	retryCount, timeoutCount := 0, 0
	order, previousAddress := dialOrder{list: s.client.addresses}, ""
	for {
		connection, err := s.client.dialAny(ctx, s.nearest.moveToFront(order.getAddresses(previousAddress)), s.recordFailure)
		if err != nil {
			return
		}
		previousAddress = connection.address
		establishedAt, err := s.runConnection(ctx, connection, s.client.getTimeout(timeoutCount))
		if ctx.Err() != nil {
			return
		}
		if errors.Is(err, errNearerScheduler) {
			continue
		}
		if !establishedAt.IsZero() {
			timeoutCount = 0
			s.failure.Store(nil)
			// A scheduler that accepts streams and ends them at once gets the backoff.
			if time.Since(establishedAt) >= s.client.getHeartbeatInterval() {
				retryCount = 0
				s.loggedErrors.Clear()
			}
		} else if errors.Is(err, errHandshakeTimeout) {
			timeoutCount++
		}
		if errors.Is(err, errPingTimeout) {
			s.client.suspendPings()
		}
		s.recordFailure(connection.address, err)
		if !ctxtime.Sleep(ctx, getBackoff(retryCount, s.client.getHeartbeatInterval())) {
			return
		}
		retryCount++
	}
}

// getBackoff is zero for the first retry, and then random below a limit that
// doubles from a sixteenth of the heartbeat interval to the whole.
func getBackoff(retryCount int, heartbeatInterval time.Duration) time.Duration {
	if retryCount == 0 {
		return 0
	}
	limit := heartbeatInterval >> max(5-retryCount, 0)
	return limit/2 + rand.N(limit/2+1)
}

func markRefusal(err error) error {
	code := connect.CodeOf(err)
	if code == connect.CodePermissionDenied || code == connect.CodeUnauthenticated || code == connect.CodeFailedPrecondition ||
		errors.Is(err, pki.ErrOtherCluster) {
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
	return err
}

// recordFailure logs each scheduler's error once, however often it repeats. A
// refusal by one scheduler stays in Err when the next one is merely down.
func (s *Stream[Message, Update]) recordFailure(address string, err error) {
	s.failureMutex.Lock()
	defer s.failureMutex.Unlock()
	err = fmt.Errorf("scheduler %s: %w", address, markRefusal(err))
	refused := errors.Is(err, ErrRefused)
	if previous := s.failure.Load(); refused || previous == nil || !errors.Is(*previous, ErrRefused) {
		s.failure.Store(&err)
	}
	if logged, _ := s.loggedErrors.Swap(address, err.Error()); logged == err.Error() {
		return
	}
	if refused {
		s.client.logger.Error("the cluster refuses this node; retrying", "error", err)
	} else {
		s.client.logger.Warn("no scheduler stream; retrying", "error", err)
	}
}

// runConnection returns when the Welcome arrived, if it did, and why the
// connection ended.
func (s *Stream[Message, Update]) runConnection(ctx context.Context, connection *connection, timeout time.Duration) (establishedAt time.Time, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	handshakeTimer := time.AfterFunc(timeout, func() { cancel(fmt.Errorf("%w after %s", errHandshakeTimeout, timeout)) })
	defer handshakeTimer.Stop()

	// Closing the connection unblocks every send and receive on it.
	context.AfterFunc(ctx, func() { connection.Close() })
	rpc, err := s.open(ctx, connection.service)
	if err != nil {
		return time.Time{}, getCause(ctx, err)
	}

	outbox := newOutbox[Message]()
	var sender sync.WaitGroup
	sender.Go(func() {
		// io.EOF means that the scheduler ended the stream; Receive returns its reason.
		if err := outbox.drain(ctx, rpc.Send); !errors.Is(err, io.EOF) {
			cancel(err)
		}
	})
	s.outbox.Store(outbox)
	s.handler.Connected()

	err = getCause(ctx, s.receiveUpdates(ctx, rpc, connection.address, func() {
		handshakeTimer.Stop()
		establishedAt = time.Now()
		sender.Go(func() { s.client.pingWhenIdle(ctx, connection) })
		sender.Go(func() {
			if s.client.waitForNearerScheduler(ctx, connection, &s.nearest) {
				cancel(errNearerScheduler)
			}
		})
		s.client.established.Store(connection)
		s.cancelEstablished.Store(&cancel)
		s.client.logger.Info("connected to a scheduler", "address", connection.address)
	}))

	s.outbox.Store(nil)
	s.cancelEstablished.Store(nil)
	s.client.established.CompareAndSwap(connection, nil)
	cancel(nil)
	sender.Wait()
	_ = rpc.Close()
	s.handler.Disconnected(markRefusal(err))
	return establishedAt, err
}

func (s *Stream[Message, Update]) receiveUpdates(ctx context.Context, rpc rpcStream[Message, Update], address string, onWelcome func()) error {
	for first := true; ; first = false {
		update, err := rpc.Receive()
		switch {
		case errors.Is(err, io.EOF):
			return errors.New("the scheduler ended the stream")
		case err != nil:
			return err
		case ctx.Err() != nil:
			// Buffered updates must not follow a Reconnect.
			return ctx.Err()
		}
		if first {
			if err := checkWelcome(update.GetWelcome()); err != nil {
				return err
			}
			onWelcome()
		}
		if announcement := update.GetSchedulers(); announcement != nil {
			s.client.addresses.Learn(address, announcement.GetAddresses(), s.client.logger)
			continue
		}
		s.client.observeSettings(s.getSettings(update))
		s.handler.Received(update)
	}
}

func checkWelcome(welcome *pb.Welcome) error {
	if welcome == nil {
		return errors.New("the first update is not a Welcome")
	}
	if welcome.ProtocolVersion < nodeprotocol.MinProtocolVersion {
		return fmt.Errorf("%w: the scheduler's protocol version %d is below this node's minimum %d", ErrRefused, welcome.ProtocolVersion, nodeprotocol.MinProtocolVersion)
	}
	return nil
}

// getCause prefers the reason for a cancellation to the I/O error that it caused.
func getCause(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}
