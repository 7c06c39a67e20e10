package schedulercore_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func (p recordingPlanner) Plan(step *planner.Step) {
	if p.Planner.Plan(step); step.IsPartial && len(step.Operations) > 0 {
		p.harness.partialCycleCount++
	}
}

// newIdleHarness serves one chunk, and has no report that needs an operation.
func newIdleHarness(t *testing.T) *harness {
	h := newServingHarness(t)
	h.runFor(2 * time.Second)
	return h
}

// submitAppend returns the version of a chunk of size bytes at key.
func (h *harness) submitAppend(key, size int64) placement.Version {
	chunk := &pb.ChunkSpec{
		Start: key, End: key + 1, Url: "http://origin.test/2", Size: size, Format: jsonLines,
		Sha256: strings.Repeat("b", 64), Root: strings.Repeat("c", 64),
	}
	h.submitRequest(&pb.ChangeRequest{Dataset: "events", Add: []*pb.ChunkSpec{chunk}, NewObjects: true})
	return h.machine.State().Version(h.machine.State().LastVersion())
}

// countProposed counts the uncommitted operations of kind.
func (h *harness) countProposed(kind pb.OperationKind) (count int) {
	for _, command := range h.proposals {
		for _, operation := range command.GetCycle().GetOperations() {
			if operation.GetKind() == kind {
				count++
			}
		}
	}
	return count
}

// commitProposals requires that the state accepts every operation.
func (h *harness) commitProposals() {
	for _, command := range h.proposals {
		commit := h.machine.Apply(1, command)
		require.NoError(h.t, commit.Err)
		require.Empty(h.t, commit.Skipped)
		h.core.Committed(commit, h.now)
	}
	h.proposals = nil
}

// reportCopy has the worker report that it has the version, and lets the leader react.
func (h *harness) reportCopy(index int, version placement.Version) {
	h.workers[index].findings.Complete, h.workers[index].isReportDue = []uint64{version.ID()}, true
	h.sendDueReports()
	h.runFor(50 * time.Millisecond)
}

func TestAppendsAreAssignedOnceWhileEarlierCyclesAreInFlight(t *testing.T) {
	h := newIdleHarness(t)
	h.isPartitioned = true
	var versions []placement.Version
	for key := range int64(4) {
		versions = append(versions, h.submitAppend(key+1, 1))
		h.runFor(50 * time.Millisecond)
		require.Equal(t, 3*len(versions), h.countProposed(placement.OpAssign))
	}
	assert.Equal(t, len(versions), h.countProposed(placement.OpStartChange))
	h.commitProposals()
	for _, version := range versions {
		assert.Equal(t, 3, version.CountEligible(placement.Assigned))
	}
}

func TestCyclesInFlightKeepTheirDiskSpace(t *testing.T) {
	h := newIdleHarness(t)
	h.isPartitioned = true
	for key := range int64(3) {
		h.submitAppend(key+1, 400)
		h.runFor(50 * time.Millisecond)
	}
	assert.Equal(t, 2, h.countProposed(placement.OpStartChange), "each worker has 1,000 bytes")
	h.commitProposals()
}

func TestDecisionFollowsConfirmationsThatAreInFlight(t *testing.T) {
	for _, isFenced := range []bool{false, true} {
		h := newIdleHarness(t)
		version := h.submitAppend(1, 1)
		h.runFor(time.Second)
		h.isPartitioned = true
		h.reportCopy(0, version)
		h.reportCopy(1, version)
		h.submitAppend(2, 1)
		h.runFor(50 * time.Millisecond)
		require.Equal(t, 2, h.countProposed(placement.OpRecordComplete))
		require.Zero(t, h.countProposed(placement.OpDecideChange))

		h.reportCopy(2, version)
		require.Equal(t, 3, h.countProposed(placement.OpRecordComplete))
		require.Equal(t, 1, h.countProposed(placement.OpDecideChange))
		if isFenced {
			h.commitNumber()
			for _, worker := range h.workers {
				worker.findings.Reset()
			}
		} else {
			h.commitProposals()
		}
		h.isPartitioned = false
		h.runFor(500 * time.Millisecond)
		assert.Equal(t, catalog.Visible, version.Phase(), "isFenced is %t", isFenced)
	}
}

func TestPartialCyclesHaveABoundedRateAndDepth(t *testing.T) {
	h := newIdleHarness(t)
	h.partialCycleCount = 0
	for key := range int64(500) {
		h.submitAppend(key+1, 1)
		h.now += 2 * time.Millisecond
		h.core.Tick(h.now)
		h.commitProposals()
	}
	assert.LessOrEqual(t, h.partialCycleCount, 40, "in one second")
	assert.Greater(t, h.partialCycleCount, 20)

	h.isPartitioned, h.cycleCount = true, 0
	for key := range int64(20) {
		h.submitAppend(key+1000, 1)
		h.runFor(50 * time.Millisecond)
	}
	for _, command := range h.proposals {
		h.apply(command)
	}
	assert.Equal(t, 8, h.cycleCount)
}
