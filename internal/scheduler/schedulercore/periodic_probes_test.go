package schedulercore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestWorkerThatNoGatewayReadsIsProbedPeriodically(t *testing.T) {
	for _, hasNewLeader := range []bool{false, true} {
		h := newHarness(t, 4)
		if hasNewLeader {
			h.restartFromCheckpoint()
		}
		h.workers[0].isUnreachable = true
		h.runFor(h.machine.State().Settings().RepairDelay + 5*time.Second)
		assert.False(t, h.getRecord(0).IsEligible(), "hasNewLeader=%t", hasNewLeader)
		assert.True(t, h.getRecord(1).IsEligible())
	}
}

func TestDeadWorkerCountsOnlyAfterAProbe(t *testing.T) {
	h := newHarness(t, 4)
	h.workers[0].isSilent = true
	h.runFor(130 * time.Second)
	h.workers[0].isSilent, h.workers[0].isUnreachable = false, true
	for range 200 {
		h.runFor(50 * time.Millisecond)
		require.Equal(t, placement.Dead, h.getRecord(0).Liveness())
	}
	h.workers[0].isUnreachable = false
	h.runFor(10 * time.Second)
	assert.True(t, h.getRecord(0).IsEligible())
}

func TestNewCopyCountsOnlyAfterARecentProbe(t *testing.T) {
	for _, isUnreachable := range []bool{false, true} {
		h := newHarness(t, 3)
		h.apply(placementtest.NewDatasetCommand(&pb.Dataset{Name: "events", Replicas: 3}))
		chunk := placementtest.New(t, nil).NewChunk(0, 10, 100)
		h.submitRequest(&pb.ChangeRequest{Dataset: "events", Add: []*pb.ChunkSpec{chunk}})
		h.runFor(2 * h.machine.State().Settings().SilenceTimeout())
		version := h.machine.State().Version(h.machine.State().LastVersion())
		require.Equal(t, 3, version.CountEligible(placement.Assigned))

		h.workers[0].isUnreachable = isUnreachable
		for _, worker := range h.workers {
			worker.findings.Complete = []uint64{version.ID()}
		}
		hasFloor := false
		for range 60 {
			h.runFor(50 * time.Millisecond)
			hasFloor = hasFloor || version.CountEligible(placement.Confirmed)+version.CountEligible(placement.Listed) == 3
		}
		assert.Equal(t, !isUnreachable, hasFloor)
	}
}

func TestChangeDoesNotWaitForAQueuedProbeOfItsWorker(t *testing.T) {
	h := newHarness(t, 3)
	h.apply(placementtest.NewDatasetCommand(&pb.Dataset{Name: "events", Replicas: 3}))
	h.stallsUnawaitedProbes = true
	// Each worker's periodic probe starts in this time.
	h.runFor(2 * h.machine.State().Settings().RepairDelay)
	chunk := placementtest.New(t, nil).NewChunk(0, 10, 100)
	h.submitRequest(&pb.ChangeRequest{Dataset: "events", Add: []*pb.ChunkSpec{chunk}})
	h.runFor(2 * time.Second)
	version := h.machine.State().Version(h.machine.State().LastVersion())
	require.Equal(t, 3, version.CountEligible(placement.Assigned))
	for _, worker := range h.workers {
		worker.findings.Complete = []uint64{version.ID()}
	}
	h.runFor(2 * time.Second)
	assert.Equal(t, 3, version.CountEligible(placement.Confirmed)+version.CountEligible(placement.Listed))
}
