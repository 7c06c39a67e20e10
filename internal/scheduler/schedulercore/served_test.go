package schedulercore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/describe"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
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

// reportProcess sends a report of one process of the gateway named "gateway".
func (h *harness) reportProcess(processIndex int, applied uint64) {
	sequence := uint64(processIndex+1)<<40 + uint64(h.now/time.Millisecond)
	report := &pb.GatewayReport{Name: "gateway", Sequence: sequence, Applied: applied, BarrierRequested: applied == 0}
	h.core.ReceiveBatch(&pb.ReportBatch{Id: &pb.BatchID{Session: 2}, Gateways: []*pb.GatewayReport{report}}, h.now)
}

func TestServedNumberWaitsForEveryProcessOfAGatewayName(t *testing.T) {
	for _, hasFailover := range []bool{false, true} {
		h := newHarness(t, 1)
		oldNumber := h.machine.State().Number()
		for range 4 {
			h.reportProcess(0, oldNumber)
			h.reportProcess(1, oldNumber)
			h.runFor(time.Second)
		}
		newNumber := h.commitNumber()
		if hasFailover {
			h.restartFromCheckpoint()
			h.reportProcess(2, 0)
			h.reportProcess(2, newNumber)
		}
		h.reportProcess(0, newNumber)
		assert.Less(t, h.core.GetServedNumber(h.now), newNumber, "hasFailover=%t", hasFailover)
		h.reportProcess(1, newNumber)
		assert.Equal(t, newNumber, h.core.GetServedNumber(h.now), "hasFailover=%t", hasFailover)
	}
}

func TestEndedProcessOfARestartedGatewayIsForgotten(t *testing.T) {
	h := newHarness(t, 1)
	h.reportProcess(0, h.machine.State().Number())
	number := h.commitNumber()
	for range 9 {
		h.reportProcess(1, number)
		h.runFor(time.Second)
		assert.EqualValues(t, 1, h.getStatus().GetGateways())
		assert.Empty(t, h.getStatus().GetSharedGatewayNames())
	}
	assert.Equal(t, number, h.core.GetServedNumber(h.now))
	assert.Equal(t, []string{"gateway"}, h.machine.State().Gateways())
	assert.Empty(t, h.machine.State().SilentGateways())
}

func TestGatewayInARestartLoopDelaysAChangeForABoundedTime(t *testing.T) {
	for _, restartSeconds := range []int{1, 3, 5} {
		h := newHarness(t, 1)
		number := h.commitNumber()
		for second := range 14 {
			h.reportProcess(second/restartSeconds, 0)
			h.runFor(time.Second)
			if second < 4 {
				assert.Less(t, h.core.GetServedNumber(h.now), number)
			}
		}
		assert.GreaterOrEqual(t, h.core.GetServedNumber(h.now), number, "restartSeconds=%d", restartSeconds)
	}
}

func TestGatewayProcessesWithOneNameKeepTheirStreamsUpToALimit(t *testing.T) {
	h := newHarness(t, 1)
	openStream := func(index int, applied uint64) error {
		return h.core.OpenGatewayStream(schedulercore.StreamID(gatewayStream+index), "gateway", newHello(applied), h.now)
	}
	for index := range 16 {
		require.NoError(t, openStream(index, 0))
	}
	require.ErrorContains(t, openStream(16, 0), "its own token")
	for index := 16; index < 64; index++ {
		require.NoError(t, openStream(index, 1), "a running process changes schedulers")
	}
	require.ErrorContains(t, openStream(64, 1), "its own token")
	h.core.StreamClosed(gatewayStream)
	require.NoError(t, openStream(64, 1))
	assert.Empty(t, h.closed)
}

func TestSilenceOfAnEndedGatewayProcessAddsUpAcrossLeaders(t *testing.T) {
	h := newHarness(t, 1)
	h.reportProcess(0, h.machine.State().Number())
	number := h.commitNumber()
	for second := range 40 {
		if second%5 == 4 {
			h.core.BecomeLeader(1, h.now)
		}
		h.reportProcess(1, number)
		h.runFor(time.Second)
	}
	assert.Equal(t, number, h.core.GetServedNumber(h.now))
}

func TestGatewayProcessThatStartsDuringAnElectionDoesNotReplaceTheRunningOne(t *testing.T) {
	h := newHarness(t, 1)
	h.reportProcess(0, h.machine.State().Number())
	h.runFor(2 * time.Second)
	number := h.commitNumber()
	h.restartFromCheckpoint()
	h.reportProcess(1, 0)
	h.reportProcess(1, number)
	assert.Less(t, h.core.GetServedNumber(h.now), number)
	h.reportProcess(0, number)
	assert.Equal(t, number, h.core.GetServedNumber(h.now))
}

func TestStatusWarnsOfGatewaysThatShareAToken(t *testing.T) {
	h := newHarness(t, 1)
	for range 5 {
		h.reportProcess(0, h.machine.State().Number())
		h.reportProcess(1, h.machine.State().Number())
		h.runFor(time.Second)
	}
	assert.Regexp(t, `several processes \(1\): gateway;`, describe.ListWarnings(h.getStatus()))
}
