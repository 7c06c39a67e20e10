package client

import (
	"sync/atomic"
	"testing"

	"connectrpc.com/connect/v2"
	"github.com/stretchr/testify/assert"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestAdministrativeCallStartsAgainAfterAConcurrentOne(t *testing.T) {
	const finalCall = 3
	var readCount atomic.Uint64
	client := newTestClient(t, serveSchedulers(t, mockScheduler{
		getLastCall: func() uint64 { return min(readCount.Add(1), finalCall) },
		drainNode: func(request *pb.DrainNodeRequest) error {
			if request.PreviousCall != finalCall || request.Undrain {
				return connect.NewError(connect.CodeAlreadyExists, "refused")
			}
			return nil
		},
	}))
	assert.NoError(t, client.DrainNode(t.Context(), "worker"))
	assert.ErrorContains(t, client.UndrainNode(t.Context(), "worker"), "refused", "a refusal without a concurrent call is final")
}
