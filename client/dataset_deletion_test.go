package client

import (
	"testing"

	"connectrpc.com/connect/v2"
	"github.com/stretchr/testify/assert"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestReleasedLeaderRefusesADeletionWithABase(t *testing.T) {
	client := newTestClient(t, serveSchedulers(t, mockScheduler{
		getLastCall: func() uint64 { return 0 },
		// v0.4.0 reads neither based_on nor conditional_name.
		checkDeletion: func(request *pb.DeleteDatasetRequest) error {
			if request.Name != "blocks" {
				return connect.Errorf(connect.CodeNotFound, "dataset %q does not exist", request.Name)
			}
			return nil
		},
	}))
	_, err := client.DeleteDatasetBasedOn(t.Context(), "blocks", 7)
	assert.ErrorContains(t, err, "upgrade the schedulers first")
	_, err = client.DeleteDataset(t.Context(), "blocks")
	assert.NoError(t, err)
}
