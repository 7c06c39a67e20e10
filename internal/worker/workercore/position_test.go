package workercore

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestWorkerPresentsTheLastPositionAndReportsTheStoredOne(t *testing.T) {
	h := startWithListedCopy(t)
	h.core.StreamOpened(h.now)
	h.core.Receive(&pb.WorkerUpdate{Update: &pb.WorkerUpdate_Welcome{Welcome: &pb.Welcome{
		ProtocolVersion: nodeprotocol.ProtocolVersion, ClusterId: testCluster,
		Epoch: new(uint64(7)), SignedPosition: []byte("seal"),
	}}}, h.now)
	h.sendHeartbeat(&pb.Heartbeat{ReportNow: true})
	assert.Empty(t, h.report.GetSignedPosition(), "the position is not yet durable")

	h.core.SetStoredPosition(h.core.GetPosition())
	require.LessOrEqual(t, h.core.NextDeadline(), h.now+h.settings.Cycle/reportsPerCycle, "the recovery waits")
	h.sendHeartbeat(&pb.Heartbeat{ReportNow: true, SignedPosition: []byte("later")})
	assert.Equal(t, "seal", string(h.report.GetSignedPosition()))
	h.core.StreamOpened(h.now)
	assert.Equal(t, "later", string(h.hello.GetSignedPosition()))
}
