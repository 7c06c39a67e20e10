package schedulercore_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// reportLease sends a report with the newest snapshot, from a gateway with or without a lease.
func (h *harness) reportLease(hasLease bool) {
	report := &pb.GatewayReport{Name: "gateway", Sequence: uint64(h.now / time.Millisecond), Applied: h.machine.State().Number(), BarrierRequested: !hasLease}
	h.core.ReceiveBatch(&pb.ReportBatch{Id: &pb.BatchID{Session: 2}, Gateways: []*pb.GatewayReport{report}}, h.now)
}

func TestChangeAfterAnOutageIsServedOnceTheLeaseIsRenewed(t *testing.T) {
	h := newHarness(t, 1)
	h.reportLease(true)
	h.archiveErr, h.workers[0].isSilent = errors.New("timeout"), true
	for second := range 60 {
		h.reportLease(second < 10)
		h.runFor(time.Second)
	}
	h.archiveErr, h.workers[0].isSilent = nil, false
	h.runFor(2 * time.Second)
	number := h.commitNumber()
	h.reportLease(false)
	assert.Less(t, h.core.GetServedNumber(h.now), number)
	h.reportLease(true)
	assert.Equal(t, number, h.core.GetServedNumber(h.now))
}

func TestGatewayThatGetsNoLeaseDelaysChangesForOneSilenceTimeout(t *testing.T) {
	h := newHarness(t, 1)
	number := h.commitNumber()
	for second := range 10 {
		h.reportLease(false)
		assert.Equal(t, second >= 6, h.core.GetServedNumber(h.now) >= number, "second %d", second)
		h.runFor(time.Second)
	}
}
