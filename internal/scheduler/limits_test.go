package scheduler

import (
	"context"
	"crypto/tls"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func newUnstartedServer(t *testing.T) *server {
	s, err := newServer(t.Context(), Config{CredentialsDirectory: pkitest.New(t).IssueDirectory(pki.RoleScheduler, "scheduler")})
	require.NoError(t, err)
	return s
}

func TestFullOutboxEndsStreamWithoutGap(t *testing.T) {
	ctx, cancel := context.WithCancelCause(t.Context())
	outbox := newOutbox(cancel)
	for range maxQueuedUpdates {
		outbox.addUpdate(queuedUpdate{worker: &pb.WorkerUpdate{}})
	}
	require.NoError(t, ctx.Err())
	outbox.addUpdate(queuedUpdate{worker: &pb.WorkerUpdate{}})
	assert.Equal(t, errSlowNode, context.Cause(ctx))
	assert.Error(t, outbox.drainUpdates(ctx, func(queuedUpdate) error { t.Error("an update followed the overflow"); return nil }))
}

func TestBlockedSendEndsStream(t *testing.T) {
	s := newUnstartedServer(t)
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancelCause(t.Context())
		outbox := newOutbox(cancel)
		outbox.addUpdate(queuedUpdate{worker: &pb.WorkerUpdate{}})
		stream := nodeStream[*pb.WorkerMessage, *pb.WorkerUpdate]{
			send: func(*pb.WorkerUpdate) error { <-ctx.Done(); return ctx.Err() },
			emit: func(_ context.Context, update queuedUpdate, send func(*pb.WorkerUpdate) error) error {
				return send(update.worker)
			},
		}
		assert.Error(t, stream.sendUpdates(ctx, s, outbox))
		assert.Equal(t, errSlowNode, context.Cause(ctx))
	})
}

func TestStalledGatewayReleasesPageSlot(t *testing.T) {
	s := newUnstartedServer(t)
	synctest.Test(t, func(t *testing.T) {
		s.pageSlots = semaphore.NewWeighted(1)
		disconnected := make(chan struct{})
		go func() {
			assert.ErrorIs(t, s.sendPages(t.Context(), transferKey{full: buildSnapshot(t, 1)}, 0, func(*pb.GatewayUpdate) error { <-disconnected; return io.ErrClosedPipe }), io.ErrClosedPipe)
		}()
		synctest.Wait()
		require.False(t, s.pageSlots.TryAcquire(1))
		assert.NoError(t, s.sendPages(t.Context(), transferKey{full: buildSnapshot(t, 1)}, 0, func(*pb.GatewayUpdate) error { return nil }))
		close(disconnected)
		synctest.Wait()
		assert.True(t, s.pageSlots.TryAcquire(1))
	})
}

func TestFloodOfReportsIsCoalescedAndRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sequence uint64
		stream := nodeStream[*pb.GatewayMessage, *pb.GatewayUpdate]{receive: func() (*pb.GatewayMessage, error) {
			if sequence++; sequence == 1 {
				return &pb.GatewayMessage{Message: &pb.GatewayMessage_Hello{Hello: &pb.Hello{}}}, nil
			}
			return &pb.GatewayMessage{Message: &pb.GatewayMessage_Report{Report: &pb.GatewayReport{Sequence: sequence}}}, nil
		}}
		reports := make(chan *pb.GatewayMessage, 1)
		assert.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(stream.receiveMessages(make(chan *pb.Hello, 1), reports)))
		assert.EqualValues(t, maxMessageBurst, (<-reports).GetReport().GetSequence())
	})
}

func TestCallLimitIsPerName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		finish := make(chan struct{})
		handle := limitCalls(2, getCaller)(func(context.Context, connect.Spec, connect.ServerStream) error { <-finish; return nil })
		callAs := func(name string) error {
			return handle(context.WithValue(t.Context(), callerKey{}, pki.Identity{Name: name}), connect.Spec{}, nil)
		}
		var calls sync.WaitGroup
		for _, name := range []string{"a", "a", "b", "b"} {
			calls.Go(func() { assert.NoError(t, callAs(name)) })
		}
		synctest.Wait()
		assert.ErrorContains(t, callAs("a"), "limit of 2 concurrent calls")
		close(finish)
		calls.Wait()
		assert.NoError(t, callAs("a"))
	})
}

func TestMergeBatchesKeepsOrderAndNewestID(t *testing.T) {
	queue := make(chan *pb.ReportBatch, 3)
	expected := &pb.ReportBatch{Id: &pb.BatchID{Sequence: 2}}
	for sequence := range uint64(3) {
		report := &pb.WorkerReport{Sequence: sequence}
		queue <- &pb.ReportBatch{Id: &pb.BatchID{Sequence: sequence}, Workers: []*pb.WorkerReport{report}}
		expected.Workers = append(expected.Workers, report)
	}
	merged, _ := mergeBatches(<-queue, queue)
	assert.True(t, proto.Equal(expected, merged))
}

func TestHandshakeSlotIsReleasedByItsEndOrByTimeout(t *testing.T) {
	s := newUnstartedServer(t)
	synctest.Test(t, func(t *testing.T) {
		s.handshakeSlots = semaphore.NewWeighted(1)
		ctx, finishHandshake := context.WithCancel(t.Context())
		startedAt := time.Now()
		require.NoError(t, s.acquireHandshakeSlot(ctx, s.handshakeSlots, s.clientGate))
		finishHandshake()
		require.NoError(t, s.acquireHandshakeSlot(t.Context(), s.handshakeSlots, s.clientGate))
		assert.Zero(t, time.Since(startedAt))
		require.NoError(t, s.acquireHandshakeSlot(t.Context(), s.handshakeSlots, s.clientGate))
		assert.Equal(t, handshakeSlotTimeout, time.Since(startedAt))

		require.NoError(t, s.handshakeSlots.Acquire(t.Context(), 1))
		require.ErrorContains(t, s.acquireHandshakeSlot(t.Context(), s.handshakeSlots, s.clientGate), "no TLS handshake slot")
		_, err := s.admitHandshake(&tls.ClientHelloInfo{ServerName: s.name + ".scheduler"})
		assert.NoError(t, err, "a peer must not wait for a slot")
	})
}
