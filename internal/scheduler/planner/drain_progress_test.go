package planner_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestDrainEndsWhileAChangeIsPending(t *testing.T) {
	h := newHarness(t)
	h.SetFloor(2)
	workers := h.addWorkersOfOperator("a", 2, 10*chunkSize)
	h.stalled[h.addWorkersOfOperator("b", 1, 10*chunkSize)[0]] = true
	change := h.putChunks(0, 1, chunkSize)
	h.runCycles(20)
	holder := workers[0]
	if holder.VersionCount() == 0 {
		holder = workers[1]
	}
	require.Len(t, slices.Collect(holder.Versions()), 1)
	h.RunCycle(h.NewOperation(placement.OpDrainWorker, placement.Version{}, holder))
	h.runCycles(300)
	require.True(t, change.IsPending())
	assert.Zero(t, holder.Usage().ActiveBytes(), "the drained worker has replicas")
}

// newDrainWithOneRemainingOperator returns the draining worker, whose replica has been copied.
func newDrainWithOneRemainingOperator(t *testing.T) (*harness, placement.Worker) {
	h := newHarness(t)
	h.SetFloor(2)
	workers := h.addWorkersOfOperator("a", 2, 10*chunkSize)
	holder := h.addWorkersOfOperator("b", 1, 10*chunkSize)[0]
	h.AddVisible(0, 10, chunkSize, workers[0], holder)
	h.RunCycle(h.NewOperation(placement.OpDrainWorker, placement.Version{}, holder))
	h.runCycles(300)
	require.Len(t, slices.Collect(workers[1].Versions()), 1)
	return h, holder
}

func TestDrainEndsWithOneRemainingOperator(t *testing.T) {
	testenv.ExpectFailure(t, "the drained worker has replicas")
	_, holder := newDrainWithOneRemainingOperator(t)
	assert.Zero(t, holder.Usage().ActiveBytes(), "the drained worker has replicas")
}

func TestDrainEndsOnceASecondOperatorJoins(t *testing.T) {
	h, holder := newDrainWithOneRemainingOperator(t)
	h.addWorkersOfOperator("c", 1, 10*chunkSize)
	h.runUntil(300, func() bool { return holder.Usage().UsedBytes == 0 })
}

func TestDrainKeepsTheSecondOperatorUntilAnotherHasSpace(t *testing.T) {
	for _, event := range []string{"join", "stop"} {
		t.Run(event, func(t *testing.T) {
			h := newHarness(t)
			h.SetFloor(2)
			workers := h.addWorkersOfOperator("a", 2, 10*chunkSize)
			holder := h.addWorkersOfOperator("b", 1, 10*chunkSize)[0]
			version := h.AddVisible(0, 10, chunkSize, workers[0], holder)
			h.RunCycle(h.NewOperation(placement.OpDrainWorker, placement.Version{}, holder))
			h.runCycles(400)
			require.Contains(t, listWorkers(version, placement.Listed), holder, "require_agreement needs two operators")
			assert.Contains(t, h.planner.ExplainVersion(version), "outside the operators [a]")
			if event == "join" {
				h.addWorkersOfOperator("c", 1, 10*chunkSize)
			} else {
				h.SetLiveness(holder, placement.Dead)
			}
			h.runUntil(100, func() bool { return holder.VersionCount() == 0 })
		})
	}
}

// newStalledChange returns a change of floor 2 whose first chunk is confirmed on two
// workers of distinct operators, and whose second chunk's downloads never end.
func newStalledChange(t *testing.T, priority pb.ChangePriority) (*harness, placement.Change, []placement.Worker) {
	h := newHarness(t)
	h.SetFloor(2)
	holders, stalled := h.AddWorkers(2, chunkSize), h.AddWorkers(2, 5*chunkSize)
	status, err := h.Submit(&pb.ChangeRequest{Add: []*pb.ChunkSpec{h.NewChunk(0, 1, chunkSize), h.NewChunk(1, 2, 5*chunkSize)}, Priority: priority})
	require.NoError(t, err)
	change := h.PendingChange(status.GetId())
	h.Start(change)
	h.Place(change.Adds()[0], holders...)
	h.stalled[stalled[0]], h.stalled[stalled[1]] = true, true
	h.runCycles(5)
	return h, change, holders
}

func TestDrainReplacesACopyOfAPendingVersionThatHasItsFloor(t *testing.T) {
	for _, priority := range []pb.ChangePriority{pb.ChangePriority_CHANGE_PRIORITY_UNSPECIFIED, pb.ChangePriority_CHANGE_PRIORITY_BULK} {
		t.Run(priority.String(), func(t *testing.T) {
			h, change, holders := newStalledChange(t, priority)
			h.AddWorkers(1, chunkSize)
			h.RunCycle(h.NewOperation(placement.OpDrainWorker, placement.Version{}, holders[0]))
			h.runUntil(100, func() bool {
				require.GreaterOrEqual(t, change.Adds()[0].CountEligible(placement.Confirmed), 2)
				return holders[0].VersionCount() == 0
			})
			require.True(t, change.IsPending())
			assert.Equal(t, 1, h.assignedCount[pb.Reason_REASON_DRAIN])
			clear(h.stalled)
			h.runUntilVisible(200, change)
		})
	}
}

func TestChangeIsPublishedOnADrainingHolderWithoutAReplacement(t *testing.T) {
	h, change, holders := newStalledChange(t, pb.ChangePriority_CHANGE_PRIORITY_UNSPECIFIED)
	h.addWorkersOfOperator(holders[1].Operator(), 1, chunkSize)
	h.RunCycle(h.NewOperation(placement.OpDrainWorker, placement.Version{}, holders[0]))
	for range 400 {
		h.runCycles(1)
		require.True(t, change.IsStarted())
		require.ElementsMatch(t, holders, listWorkers(change.Adds()[0], placement.Confirmed))
	}
	clear(h.stalled)
	h.runUntilVisible(200, change)
}

// runUntilVisibleWithoutSuspension requires that the change is started in every cycle.
func (h *harness) runUntilVisibleWithoutSuspension(maxCycles int, change placement.Change) {
	h.runUntil(maxCycles, func() bool {
		require.True(h.t, change.IsStarted() || !change.IsPending(), "the change is suspended")
		return change.State() == pb.ChangeState_CHANGE_STATE_VISIBLE
	})
}

func TestDrainLeavesTheSpaceThatAPendingChangeHasReserved(t *testing.T) {
	h := newHarness(t)
	h.SetFloor(2)
	workers := h.AddWorkers(4, 100*chunkSize)
	status, err := h.Submit(&pb.ChangeRequest{Add: h.newChunks(0, 155), Priority: pb.ChangePriority_CHANGE_PRIORITY_BULK})
	require.NoError(t, err)
	h.runCycles(350)
	h.RunCycle(h.NewOperation(placement.OpDrainWorker, placement.Version{}, workers[0]))
	h.runUntilVisibleWithoutSuspension(2000, h.PendingChange(status.GetId()))
	assert.NotZero(t, h.assignedCount[pb.Reason_REASON_DRAIN], "the drain uses the spare space")
}

func TestDrainLeavesTheSpaceThatAPendingChangeNeedsAtOneOperator(t *testing.T) {
	h := newHarness(t)
	h.SetFloor(2)
	large, draining := h.AddWorkers(1, 1000*chunkSize)[0], h.AddWorkers(1, 20*chunkSize)[0]
	h.AddWorkers(1, 45*chunkSize)
	status, err := h.Submit(&pb.ChangeRequest{Add: h.newChunks(0, 50), Priority: pb.ChangePriority_CHANGE_PRIORITY_BULK})
	require.NoError(t, err)
	change := h.PendingChange(status.GetId())
	h.Start(change)
	for _, version := range change.Adds()[:10] {
		h.Place(version, large, draining)
	}
	h.RunCycle(h.NewOperation(placement.OpDrainWorker, placement.Version{}, draining))
	h.runUntilVisibleWithoutSuspension(2000, change)
}

func TestDrainUsesAnOperatorThatThePendingChangeNoLongerNeeds(t *testing.T) {
	h := newHarness(t)
	h.SetFloor(2)
	workers := h.addWorkersOfOperator("a", 2, 20*chunkSize)
	h.stalled[h.addWorkersOfOperator("b", 1, 1000*chunkSize)[0]] = true
	status, err := h.Submit(&pb.ChangeRequest{Add: h.newChunks(0, 20), Priority: pb.ChangePriority_CHANGE_PRIORITY_BULK})
	require.NoError(t, err)
	change := h.PendingChange(status.GetId())
	h.Start(change)
	for _, version := range change.Adds() {
		h.Place(version, workers[0])
	}
	h.RunCycle(h.NewOperation(placement.OpDrainWorker, placement.Version{}, workers[0]))
	h.runUntil(400, func() bool { return workers[0].VersionCount() == 0 })
	assert.True(t, change.IsPending())
}

func TestChangeWithADrainingHolderIsNotSuspendedForAnExtraReplica(t *testing.T) {
	h, change, holders := newStalledChange(t, pb.ChangePriority_CHANGE_PRIORITY_UNSPECIFIED)
	h.RunCycle(&pb.Operation{Kind: placement.OpSetExtraReplicas, Version: change.Adds()[0].ID(), Amount: 1}, h.NewOperation(placement.OpDrainWorker, placement.Version{}, holders[0]))
	for range 400 {
		h.runCycles(1)
		require.True(t, change.IsStarted(), h.getWaitingReason(change))
	}
	require.EqualValues(t, 1, change.Adds()[0].ExtraReplicas())
	clear(h.stalled)
	h.runUntilVisible(200, change)
}

// newDrainDuringMigration drains the only holder of a chunk of an incomplete import.
func newDrainDuringMigration(t *testing.T) (*harness, placement.Worker) {
	h := newHarness(t)
	h.SetFloor(1)
	h.SetSetting("migrating", "true")
	holder := h.AddWorkers(2, 10*chunkSize)[0]
	version := h.putChunks(0, 2, chunkSize).Adds()[0]
	h.RunCycle(h.NewOperation(placement.OpRecordUnknown, version, holder))
	h.runUntil(30, func() bool { return version.CountEligible(placement.Confirmed) == 1 })
	h.RunCycle(h.NewOperation(placement.OpDrainWorker, placement.Version{}, holder))
	h.runCycles(300)
	return h, holder
}

func TestDrainReplacesAnAdoptedCopyDuringAMigration(t *testing.T) {
	_, holder := newDrainDuringMigration(t)
	assert.Zero(t, holder.Usage().ActiveBytes(), "the drained worker has replicas")
}

func TestDrainEndsDuringAMigration(t *testing.T) {
	_, holder := newDrainDuringMigration(t)
	assert.Zero(t, holder.Usage().UsedBytes, "the drained worker has copies")
}

func TestDrainEndsOnceTheMigrationDoes(t *testing.T) {
	h, holder := newDrainDuringMigration(t)
	h.SetSetting("migrating", "false")
	h.runUntil(300, func() bool { return holder.Usage().UsedBytes == 0 })
}

func TestDrainLeavesTheSpaceForLaterAdoptions(t *testing.T) {
	h := newHarness(t)
	h.SetFloor(1)
	h.SetSetting("migrating", "true")
	workers := h.AddWorkers(2, chunkSize)
	change := h.putChunks(0, 2, chunkSize)
	h.RunCycle(h.NewOperation(placement.OpRecordUnknown, change.Adds()[0], workers[0]))
	h.runUntil(30, func() bool { return change.Adds()[0].CountEligible(placement.Confirmed) == 1 })
	h.RunCycle(h.NewOperation(placement.OpDrainWorker, placement.Version{}, workers[0]))
	h.runCycles(100)
	h.changeLeader()
	h.runCycles(100)
	require.Empty(t, h.assignedCount)
	h.RunCycle(h.NewOperation(placement.OpRecordUnknown, change.Adds()[1], workers[1]))
	h.runUntilVisibleWithoutSuspension(30, change)
}

func TestDrainEndsAfterAMigration(t *testing.T) {
	h, holder := newDrainDuringMigration(t)
	h.SetSetting("migrating", "false")
	h.runUntil(150, func() bool { return holder.VersionCount() == 0 && h.PendingChangeCount() == 0 })
}

func TestImportReadoptsADrainedCopyWhoseReplacementIsLost(t *testing.T) {
	h := newHarness(t)
	h.SetFloor(1)
	h.SetSetting("migrating", "true")
	workers := h.AddWorkers(2, 10*chunkSize)
	change := h.putChunks(0, 2, chunkSize)
	h.RunCycle(h.NewOperation(placement.OpRecordUnknown, change.Adds()[0], workers[0]))
	h.runUntil(30, func() bool { return change.Adds()[0].CountEligible(placement.Confirmed) == 1 })
	h.RunCycle(h.NewOperation(placement.OpDrainWorker, placement.Version{}, workers[0]))
	h.runUntil(60, func() bool { return workers[0].Usage().ActiveBytes() == 0 })
	h.SetLiveness(workers[1], placement.Dead)
	h.runCycles(5)
	h.RunCycle(h.NewOperation(placement.OpRecordUnknown, change.Adds()[1], h.AddWorkers(1, 10*chunkSize)[0]))
	h.runUntilVisible(60, change)
	h.SetSetting("migrating", "false")
	h.runUntil(100, func() bool { return workers[0].VersionCount() == 0 })
}
