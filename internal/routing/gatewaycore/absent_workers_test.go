package gatewaycore_test

import (
	"io"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestReadWaitsForTheInventoriesOfAbsentWorkers(t *testing.T) {
	h := newCoreHarness(1)
	h.absentWorkers = []*pb.WorkerContact{{Name: "holder"}, {Name: "new"}, {Name: "revoked"}, {Name: "stopped"}}
	h.adoptRecovery(t, 1, nil, "revoked")
	selector := h.Selector()
	requested := selector.TakeInventoryRequests(0)
	require.Len(t, requested, 2)
	exhaustListedReplicas := func() *readHarness {
		read := &readHarness{now: h.now}
		request := newRequest(h.Snapshot(), 1)
		request.Deadline += h.now
		read.Read = selector.StartRead(request, read, h.now)
		read.AttemptFinished(0, gatewaycore.Missing, h.now)
		return read
	}

	read := exhaustListedReplicas()
	require.NoError(t, read.err)
	selector.FinishInventoryRequest(requested[0], []uint64{7, 1}, nil, 0)
	selector.FinishInventoryRequest(requested[1], nil, io.EOF, 0)
	read.Tick(read.NextDeadline())
	require.Len(t, read.attempts, 2)
	assert.Equal(t, "holder", read.attempts[1].worker.Name)
	assert.Equal(t, requested[1:], selector.TakeInventoryRequests(heartbeatInterval), "only a failed request is repeated")

	h.now = settings.Default().Retention() + 1
	assert.ErrorIs(t, exhaustListedReplicas().err, gatewaycore.ErrNoReplica)
}
