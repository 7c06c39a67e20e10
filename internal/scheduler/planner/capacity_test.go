package planner_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// These tests are about small or nearly full fleets, where one chunk matters.

// fillWorker lists count chunks of floor 1 on the worker, from key start on.
func (h *harness) fillWorker(worker placement.Worker, start, count int64) {
	for key := start; key < start+count; key++ {
		h.AddVisible(key, key+1, chunkSize, worker)
	}
}

// putChunks submits one change that adds count chunks, from key start on.
func (h *harness) putChunks(start, count, size int64) placement.Change {
	var chunks []*pb.ChunkSpec
	for key := start; key < start+count; key++ {
		chunks = append(chunks, h.NewChunk(key, key+1, size))
	}
	return h.Put(chunks...)
}

func TestBalanceMovesEnd(t *testing.T) {
	h := newHarness(t)
	h.SetFloor(1)
	// The balancer then searches in every cycle, also in the one that ends a move.
	h.SetSetting("heartbeat_interval", "1s")
	h.fillWorker(h.AddWorkers(1, 12*chunkSize)[0], 0, 12)
	h.AddWorkers(1, 12*chunkSize)
	h.AddWorkers(1, 6*chunkSize)
	h.runCycles(300)
	assert.Less(t, h.assignedCount[pb.Reason_REASON_BALANCE], 12)
	assert.NoError(t, h.planner.CheckSettled())
}

// newFragmentedChange starts a change of which two of the three chunks fit.
func newFragmentedChange(t *testing.T) (*harness, placement.Change) {
	h := newHarness(t)
	h.SetFloor(1)
	h.AddWorkers(2, 19*chunkSize/10)
	change := h.putChunks(0, 3, chunkSize)
	h.runCycles(1)
	require.True(t, change.IsStarted())
	return h, change
}

func TestSuspensionReleasesTheSpaceOfAChange(t *testing.T) {
	h := newHarness(t)
	h.SetFloor(1)
	workers := h.AddWorkers(3, 19*chunkSize/10)
	change := h.putChunks(0, 3, chunkSize)
	h.runCycles(2)
	require.True(t, change.IsStarted())
	h.SetLiveness(workers[0], placement.Dead)
	h.SetLiveness(workers[1], placement.Dead)
	h.runUntil(100, func() bool { return h.Totals().UsedBytes == 0 })
}

func TestSuspendedChangeStartsOnceCapacityIsAdded(t *testing.T) {
	h, change := newFragmentedChange(t)
	h.runUntil(300, func() bool { return !change.IsStarted() })
	h.AddWorkers(1, 2*chunkSize)
	h.runUntilVisible(30, change)
}

func TestChangeThatNoLongerFitsGivesItsSpaceToADrain(t *testing.T) {
	h := newHarness(t)
	h.SetFloor(1)
	leaving := h.AddWorkers(1, 2*chunkSize)[0]
	h.fillWorker(leaving, 10, 2)
	h.AddWorkers(2, 19*chunkSize/10)
	change := h.putChunks(0, 3, chunkSize)
	h.runCycles(15)
	require.True(t, change.IsStarted())
	h.RunCycle(h.NewOperation(placement.OpDrainWorker, placement.Version{}, leaving))
	h.runUntil(300, func() bool { return leaving.VersionCount() == 0 })
}

func TestChangeThatOneOperatorHasNoSpaceForDoesNotStart(t *testing.T) {
	h := newHarness(t)
	h.AddWorkers(2, 20*chunkSize)
	h.AddWorkers(1, 2*chunkSize)
	change := h.putChunks(0, 3, chunkSize)
	h.runCycles(5)
	assert.Contains(t, h.getWaitingReason(change), "do not fit on distinct operators")
	assert.Zero(t, h.Totals().UsedBytes)
}

func TestDemandsWithoutSpaceDoNotKeepAnotherFromAFullWorker(t *testing.T) {
	h := newHarness(t)
	h.SetFloor(1)
	h.SetSetting("pause_rebalance", "true")
	first, second := h.Connect(h.Register("first", "shared", 100*chunkSize)), h.Connect(h.Register("second", "shared", 100*chunkSize))
	other := h.AddWorkers(1, 11*chunkSize)[0]
	h.AddVisible(0, 1, 8*chunkSize, first, other)
	small := h.AddVisible(1, 2, 2*chunkSize, first, second)
	for key := range int64(3) {
		h.AddVisible(2+key, 3+key, 4*chunkSize, first, second)
	}
	h.SetFloor(2)
	h.SetSetting("pause_rebalance", "false")
	h.runUntil(100, func() bool { return placementtest.GetReplicaState(small, other) == placement.Listed })
}

func TestSupersededChangeDoesNotBlockItsSuccessor(t *testing.T) {
	for name, size := range map[string]int64{"it holds the only space": chunkSize, "it can never fit": 100 * chunkSize} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.SetFloor(1)
			h.AddWorkers(1, 15*chunkSize/10)
			first := h.putChunks(0, 1, size)
			h.runCycles(2)
			status, err := h.Submit(&pb.ChangeRequest{Add: []*pb.ChunkSpec{h.NewChunk(0, 1, chunkSize)}, Supersede: first.ID()})
			require.NoError(t, err)
			h.runUntilVisible(20, h.PendingChange(status.GetId()))
			assert.Equal(t, pb.ChangeState_CHANGE_STATE_CANCELLED, first.State())
		})
	}
}

func TestFreedSpaceGoesToAnUnavailableChunkBeforeAChange(t *testing.T) {
	h := newHarness(t)
	h.SetFloor(1)
	remaining, silent := h.AddWorkers(1, 2*chunkSize)[0], h.AddWorkers(1, 10*chunkSize)[0]
	h.fillWorker(remaining, 0, 1)
	h.fillWorker(remaining, 0, 1)
	unavailable := h.AddVisible(1, 2, chunkSize, silent)
	h.SetLiveness(silent, placement.Suspect)
	h.putChunks(2, 1, chunkSize)
	h.runUntil(60, func() bool { return unavailable.CountEligible(placement.Listed) == 1 })
}

func TestRevertFromRetainedCopiesNeedsNoFreeSpace(t *testing.T) {
	h := newHarness(t)
	h.addChunks(1, h.AddWorkers(3, 25*chunkSize/10))
	correction := h.Put(h.NewChunk(0, 10, chunkSize))
	h.runUntilVisible(15, correction)
	revert := h.revertChange(correction)
	h.runCycles(15)
	assert.False(t, revert.IsPending(), "the revert waits: %s", h.getWaitingReason(revert))
	assert.EqualValues(t, 6*chunkSize, h.Totals().UsedBytes)
	h.runCycles(60)
	assert.EqualValues(t, 3*chunkSize, h.Totals().UsedBytes, "the links are charged once their bases are dropped")
}
