package client

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// The mock panics on CreateUpload, for which it has no function.
func TestSmallPutIsOneSubmission(t *testing.T) {
	const rows = `{"height":1}` + "\n"
	requests := make(chan *pb.SubmitChangeRequest, 10)
	client := newTestClient(t, serveSchedulers(t, mockScheduler{
		acceptsContent: true,
		submitChange: func(_ context.Context, request *pb.SubmitChangeRequest) (*pb.Change, error) {
			if requests <- request; len(requests) == 1 {
				return nil, errNoLeader
			}
			return &pb.Change{Id: 7}, nil
		},
	}))
	change, err := client.Put(t.Context(), "blocks", newObject(0, 10, rows), PutOptions{})
	require.NoError(t, err)
	assert.EqualValues(t, 7, change.GetId())
	attempts := drainChannel(requests)
	require.Len(t, attempts, 2)
	for _, attempt := range attempts {
		assert.Equal(t, rows, string(attempt.GetContent()))
		assert.Equal(t, attempts[0].GetCallId(), attempt.GetCallId())
		assert.False(t, attempt.GetDryRun())
	}
}
