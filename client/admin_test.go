package client

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect/v2"
	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

var errOutOfOrder = connect.NewError(connect.CodeAlreadyExists, "another call has followed: "+nodeprotocol.CallOrderRemedy)

func TestAdministrativeCallStartsAgainAfterAConcurrentOne(t *testing.T) {
	const finalCall = 3
	var readCount atomic.Uint64
	client := newTestClient(t, serveSchedulers(t, mockScheduler{
		getLastCall: func() uint64 { return min(readCount.Add(1), finalCall) },
		drainNode: func(request *pb.DrainNodeRequest) error {
			if request.PreviousCall != finalCall {
				return errOutOfOrder
			}
			if request.Undrain {
				return connect.NewError(connect.CodeAlreadyExists, "refused")
			}
			return nil
		},
	}))
	assert.NoError(t, client.DrainNode(t.Context(), "worker"))
	assert.ErrorContains(t, client.UndrainNode(t.Context(), "worker"), "refused", "a refusal without a concurrent call is final")
}

func (m mockScheduler) CreateDataset(_ context.Context, request *pb.CreateDatasetRequest) (*pb.CreateDatasetResponse, error) {
	return &pb.CreateDatasetResponse{}, m.checkOrder(request.PreviousCall)
}

func (m mockScheduler) DeleteDataset(_ context.Context, request *pb.DeleteDatasetRequest) (*pb.DeleteDatasetResponse, error) {
	if m.checkDeletion != nil {
		return &pb.DeleteDatasetResponse{}, m.checkDeletion(request)
	}
	if request.PreviousChange == nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, "no previous_change")
	}
	return &pb.DeleteDatasetResponse{}, m.checkOrder(request.PreviousCall)
}

func (m mockScheduler) RevokeNode(_ context.Context, request *pb.RevokeNodeRequest) (*pb.RevokeNodeResponse, error) {
	return &pb.RevokeNodeResponse{}, m.checkOrder(request.PreviousCall)
}

func (m mockScheduler) TransferLeader(_ context.Context, request *pb.TransferLeaderRequest) (*pb.TransferLeaderResponse, error) {
	return &pb.TransferLeaderResponse{}, m.checkOrder(request.PreviousCall)
}

func (m mockScheduler) CollectOrigin(_ context.Context, request *pb.CollectOriginRequest) (*pb.CollectOriginResponse, error) {
	return &pb.CollectOriginResponse{}, m.checkOrder(request.PreviousCall)
}

func TestEachAdministrativeCallNamesThePreviousOne(t *testing.T) {
	var orderedCount atomic.Uint64
	client, ctx := newTestClient(t, serveSchedulers(t, mockScheduler{
		getLastCall: func() uint64 { return orderedCount.Load() + 1 },
		checkOrder: func(previousCall uint64) error {
			assert.Equal(t, orderedCount.Add(1), previousCall)
			return nil
		},
	})), t.Context()
	_, err := client.CreateDataset(ctx, &pb.Dataset{Name: "blocks"})
	assert.NoError(t, err)
	_, err = client.DeleteDataset(ctx, "blocks")
	assert.NoError(t, err)
	assert.NoError(t, client.RevokeNode(ctx, "worker"))
	_, err = client.TransferLeader(ctx, "")
	assert.NoError(t, err)
	for _, err := range client.CollectOrigin(ctx, 0, false) {
		assert.NoError(t, err)
	}
	assert.EqualValues(t, 5, orderedCount.Load())
}

func TestConstantContentionFailsACallButNoRevocation(t *testing.T) {
	t.Parallel()
	client := newTestClient(t, serveSchedulers(t, mockScheduler{
		getLastCall: func() uint64 { return rand.Uint64() | 1 },
		checkOrder: func(previousCall uint64) error {
			if previousCall != 0 {
				return errOutOfOrder
			}
			return nil
		},
	}))
	_, err := client.DeleteDataset(t.Context(), "blocks")
	assert.ErrorIs(t, err, errContention)
	assert.NoError(t, client.RevokeNode(t.Context(), "admin"))
}
