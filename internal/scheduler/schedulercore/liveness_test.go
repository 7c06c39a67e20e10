package schedulercore_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestSilentWorkerBecomesSuspectThenDeadThenIsRemoved(t *testing.T) {
	h := newHarness(t, 4)
	require.True(t, h.getRecord(0).IsEligible())
	h.workers[0].isSilent = true
	for _, stage := range []struct {
		after    time.Duration
		expected pb.Liveness
	}{{5 * time.Second, placement.Alive}, {3 * time.Second, placement.Suspect}, {110 * time.Second, placement.Suspect}, {4 * time.Second, placement.Dead}} {
		h.runFor(stage.after)
		assert.Equal(t, stage.expected, h.getRecord(0).Liveness(), "at %s", h.now)
	}
	h.runFor(time.Hour)
	assert.Zero(t, h.getRecord(0))
	assert.True(t, h.workers[0].isUnregistered)
}

func TestMassFailureGuardHoldsForTenRepairDelaysOrUntilConfirmed(t *testing.T) {
	for _, isConfirmed := range []bool{false, true} {
		h := newHarness(t, 5)
		h.workers[0].isSilent, h.workers[1].isSilent = true, true
		h.runFor(19 * time.Minute)
		assert.True(t, h.getStatus().GetMassFailure())
		assert.Zero(t, h.getStatus().GetDeadWorkers())
		if isConfirmed {
			h.apply(&pb.Command{Command: &pb.Command_MarkDead{MarkDead: &pb.MarkDead{}}})
			h.runFor(2 * time.Second)
		} else {
			h.runFor(2 * time.Minute)
		}
		assert.False(t, h.getStatus().GetMassFailure())
		assert.EqualValues(t, 2, h.getStatus().GetDeadWorkers())
	}
}

func TestOverloadPostponesVerdictsByOneRepairDelay(t *testing.T) {
	h := newHarness(t, 4)
	h.workers[0].isSilent = true
	runOverloaded := func(duration time.Duration) {
		for range duration / time.Second {
			h.core.ObserveOverload()
			h.runFor(time.Second)
		}
	}
	runOverloaded(2 * time.Minute)
	assert.Equal(t, placement.Alive, h.getRecord(0).Liveness())
	runOverloaded(20 * time.Second)
	assert.Equal(t, placement.Dead, h.getRecord(0).Liveness())
}

func TestPausedLeaderBlamesNoWorker(t *testing.T) {
	h := newHarness(t, 3)
	h.now += 10 * time.Minute
	h.runFor(100 * time.Millisecond)
	assert.EqualValues(t, 3, h.getStatus().GetAliveWorkers())
}

func TestWatermarkIgnoresLaggardsButNeedsAMajority(t *testing.T) {
	h := newHarness(t, 7)
	for _, worker := range h.workers[:3] {
		worker.isFrozen = true
	}
	first := h.commitNumber()
	h.runFor(4 * time.Second)
	assert.Less(t, h.getStatus().GetWatermark(), first, "four of seven is below two thirds until the others count as lagging")
	h.runFor(8 * time.Second)
	assert.Equal(t, first, h.getStatus().GetWatermark())
	assert.EqualValues(t, 3, h.getStatus().GetLaggingWorkers())

	h.workers[3].isFrozen = true
	h.commitNumber()
	h.runFor(time.Minute)
	assert.Equal(t, first, h.getStatus().GetWatermark())
}

func TestUnreachableWorkerIsToldSoAndNeverConnected(t *testing.T) {
	h := newHarness(t, 4)
	h.workers[0] = &scriptedWorker{name: "worker-0", session: 2, isUnreachable: true}
	h.runFor(15 * time.Second)
	assert.Contains(t, h.getRecord(0).ProbeError(), "connection refused")
	assert.Equal(t, placement.Suspect, h.getRecord(0).Liveness())
	h.workers[0].isUnreachable = false
	h.runFor(8 * time.Second)
	assert.True(t, h.getRecord(0).IsEligible())
}

func TestFailoverDoesNotRestartRepairDelay(t *testing.T) {
	h := newHarness(t, 4)
	h.workers[0].isSilent = true
	h.runFor(100 * time.Second)
	h.core.BecomeLeader(1, h.now)
	h.runFor(23 * time.Second)
	assert.Equal(t, placement.Dead, h.getRecord(0).Liveness())
	assert.EqualValues(t, 3, h.getStatus().GetAliveWorkers())
}

// reportUnreachable reports the worker as unreachable from the only gateway, for a duration.
func (h *harness) reportUnreachable(index int, applied uint64, duration time.Duration) {
	for range duration / time.Second {
		report := &pb.GatewayReport{Name: "gateway", Applied: applied, ProbeRequests: []uint32{h.getRecord(index).ID()}}
		h.core.ReceiveBatch(&pb.ReportBatch{Id: &pb.BatchID{Session: 2}, Gateways: []*pb.GatewayReport{report}}, h.now)
		h.runFor(time.Second)
	}
}

func TestFailureReportOfAGatewayInAnotherEpochIsIgnored(t *testing.T) {
	h := newHarness(t, 4)
	h.workers[0].isUnreachable = true
	h.reportUnreachable(0, 1<<40, 20*time.Second)
	assert.Equal(t, placement.Alive, h.getRecord(0).Liveness())
}

func TestCopiesOfAnUnreachableDeadWorkerCauseNoCommits(t *testing.T) {
	h := newHarness(t, 4)
	// The change issues version 1, and ends without a replica.
	chunk := &pb.ChunkSpec{End: 1, Url: "http://origin.test/1", Size: 1, Sha256: strings.Repeat("0", 64)}
	h.apply(placementtest.NewDatasetCommand(&pb.Dataset{Name: "events"}))
	h.submitRequest(&pb.ChangeRequest{Dataset: "events", Add: []*pb.ChunkSpec{chunk}})
	h.apply(placement.NewEffectCommand(catalog.NewCancelEffect(1, "admin")))
	h.workers[0].isUnreachable = true
	h.reportUnreachable(0, 0, 130*time.Second)
	require.Equal(t, placement.Dead, h.getRecord(0).Liveness())

	number := h.machine.State().Number()
	h.workers[0].unknown = []*pb.UnknownCopy{{Version: 1, Size: 1}}
	h.reportUnreachable(0, 0, 10*time.Second)
	assert.Equal(t, number, h.machine.State().Number())
	h.workers[0].isUnreachable = false
	h.runFor(10 * time.Second)
	assert.Len(t, slices.Collect(h.getRecord(0).Versions()), 1, "the copy is recorded once the worker is reachable")
}

func TestCopyOfAnotherObjectUnderAKnownIDIsNeverRecorded(t *testing.T) {
	h := newHarness(t, 4)
	chunk := &pb.ChunkSpec{End: 1, Url: "http://origin.test/1", Size: 2000, Sha256: strings.Repeat("a", 64)}
	h.apply(placementtest.NewDatasetCommand(&pb.Dataset{Name: "events"}))
	h.submitRequest(&pb.ChangeRequest{Dataset: "events", Add: []*pb.ChunkSpec{chunk}})
	for i, sha256 := range []string{strings.Repeat("b", 64), chunk.GetSha256()} {
		unknown := []*pb.UnknownCopy{{Version: 1, Size: 2000, Fingerprint: nodeprotocol.ComputeFingerprint(sha256)}}
		h.workers[i] = &scriptedWorker{name: h.workers[i].name, session: 2, unknown: unknown}
	}
	h.runFor(10 * time.Second)
	assert.Empty(t, slices.Collect(h.getRecord(0).Versions()))
	assert.False(t, h.getRecord(0).IsReconciled())
	assert.Len(t, slices.Collect(h.getRecord(1).Versions()), 1)
}

func TestStoppingDrainedWorkersIsNoMassFailure(t *testing.T) {
	h := newHarness(t, 10)
	for _, worker := range h.workers[:4] {
		h.apply(placement.NewEffectCommand(catalog.NewDrainEffect(worker.name, true)))
	}
	for _, worker := range h.workers[:5] {
		worker.isSilent = true
	}
	h.runFor(125 * time.Second)
	assert.Equal(t, placement.Dead, h.getRecord(4).Liveness(), "the worker that failed is replaced after repair_delay")
}
