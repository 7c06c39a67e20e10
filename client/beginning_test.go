package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestSubmissionsCarryTheBeginningOfAFastCall(t *testing.T) {
	t.Parallel()
	var callCount atomic.Int64
	changeIDs := make(chan uint64, 10)
	cluster := newTestClient(t, serveSchedulers(t, mockScheduler{
		getBeginning: func() *pb.HistoryPosition {
			if callCount.Add(1) == 1 {
				time.Sleep(maxBeginningRoundTrip + time.Millisecond)
				return &pb.HistoryPosition{Change: 8}
			}
			return &pb.HistoryPosition{Change: 7}
		},
		submitChange: func(_ context.Context, request *pb.SubmitChangeRequest) (*pb.Change, error) {
			changeIDs <- request.GetBeginning().GetChange()
			return &pb.Change{}, nil
		},
		submitChanges: func(request *pb.SubmitChangesRequest) (results []*pb.SubmitResult) {
			if !request.DryRun {
				changeIDs <- request.GetBeginning().GetChange()
			}
			for range request.Changes {
				results = append(results, &pb.SubmitResult{Change: &pb.Change{}})
			}
			return results
		},
	}))
	_, err := cluster.Delete(t.Context(), "blocks", &pb.KeyRange{End: 10}, ChangeOptions{})
	require.NoError(t, err)
	_, err = cluster.Import(t.Context(), "blocks", []*pb.ChunkSpec{{End: 10}, {Start: 10, End: 20}}, ImportOptions{ChangeOptions: ChangeOptions{AllowShrink: true}})
	require.NoError(t, err)
	assert.Equal(t, []uint64{7, 7}, drainChannel(changeIDs))
}
