package gatewaycore_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/gatewaycore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// runProbeRound delivers a heartbeat, answers all probes, and advances to the next report. It returns the number of probes.
func (h *coreHarness) runProbeRound(disputedIDs, unreachableIDs []uint32) int {
	heartbeat := &pb.Heartbeat{Number: 1, AcknowledgedSequence: h.getLastReport().Sequence, DisputedWorkers: disputedIDs}
	h.Receive(&pb.GatewayUpdate{Update: &pb.GatewayUpdate_Heartbeat{Heartbeat: heartbeat}}, h.now)
	probedIDs := h.probed
	h.probed = nil
	for _, id := range probedIDs {
		h.ProbeFinished(id, !slices.Contains(unreachableIDs, id), h.now)
	}
	h.advanceTime(heartbeatInterval)
	return len(probedIDs)
}

func (h *coreHarness) listWorkerIDs() (workerIDs []uint32) {
	for worker := range h.Snapshot().Workers() {
		workerIDs = append(workerIDs, worker.ID)
	}
	return workerIDs
}

func TestGatewayWithoutReadsReportsTheDisputedWorkersThatItCannotReach(t *testing.T) {
	const unknownID = 99
	h := newServingHarness(buildFleet(t, 24, 1))
	for range 3 {
		h.runProbeRound([]uint32{1, 2, 3, unknownID}, []uint32{1, 3})
	}
	assert.Equal(t, []uint32{1, 3}, h.getLastReport().UnreachableWorkers)
	h.runProbeRound([]uint32{1, 3}, nil)
	assert.Empty(t, h.getLastReport().UnreachableWorkers)
}

func TestProbesOfDisputedWorkersAreRateLimited(t *testing.T) {
	h := newServingHarness(buildFleet(t, 24, 1))
	for _, expectedCount := range []int{8, 8, 8, 0, 0} {
		require.Equal(t, expectedCount, h.runProbeRound(h.listWorkerIDs(), nil))
	}
}

func TestGatewayThatReachesNoWorkerRequestsProbes(t *testing.T) {
	h := newServingHarness(buildFleet(t, 9, 1))
	read := startRead(h.Selector(), h.Snapshot(), 1, h.now)
	read.finishLast(gatewaycore.Unreachable)
	h.runProbeRound(nil, h.listWorkerIDs())
	assert.Len(t, h.getLastReport().ProbeRequests, 1, "no probe of a control worker has failed yet")
	h.runProbeRound(nil, h.listWorkerIDs())
	assert.ElementsMatch(t, h.listWorkerIDs(), h.getLastReport().ProbeRequests)
	assert.Empty(t, h.getLastReport().UnreachableWorkers)
	h.runProbeRound(nil, nil)
	assert.Empty(t, h.getLastReport().ProbeRequests)
}
