package nodeserver

import (
	"context"
	"io"
	"testing"
	"testing/synctest"

	"connectrpc.com/connect/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/process/processtest"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func newIdleService(t *testing.T) *Service {
	owner := processtest.New(t)
	return NewService(owner, driver.New(owner, schedulercore.Config{}, schedulercore.NewMachine(placement.New()), nil), nil, nil, nil)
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
	s := newIdleService(t)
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
	s := newIdleService(t)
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
