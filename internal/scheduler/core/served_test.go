package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// A change counts as served without the gateways that the leader has forgotten.
func TestGatewayOfASilentSchedulerHasTimeToReconnect(t *testing.T) {
	h := newHarness(t, 1)
	report := &pb.GatewayReport{Name: "gateway", Applied: h.machine.State().Number()}
	h.core.ReceiveBatch(&pb.ReportBatch{Id: &pb.BatchID{Session: 2}, Gateways: []*pb.GatewayReport{report}}, h.now)
	h.runFor(10 * time.Second)
	assert.EqualValues(t, 1, h.getStatus().GetGateways())
	h.runFor(10 * time.Second)
	assert.Zero(t, h.getStatus().GetGateways())
}
