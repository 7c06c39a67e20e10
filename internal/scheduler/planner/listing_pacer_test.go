package planner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// takeDeltaCounts returns the entries of the deltas since its last call.
func (h *harness) takeDeltaCounts() (workerCount, updateCount, chunkCount int) {
	for _, delta := range h.deltas {
		workerCount, chunkCount = workerCount+len(delta.Workers), chunkCount+len(delta.Chunks)
		updateCount += len(delta.ReplicaUpdates)
	}
	h.deltas = nil
	return workerCount, updateCount, chunkCount
}

func TestDeltasHaveOneEntryForEachSilenceAndEachRepair(t *testing.T) {
	h := newHarness(t)
	workers := h.addCurrentWorkers(9, "", 1000*chunkSize, chunkSize)
	versions, worker := h.importChunks(90, workers), workers[0]
	assertEntries := func(expectedWorkers, expectedUpdates int) {
		t.Helper()
		h.runCycles(15)
		workerCount, updateCount, chunkCount := h.takeDeltaCounts()
		assert.Equal(t, []int{expectedWorkers, expectedUpdates, 0}, []int{workerCount, updateCount, chunkCount})
	}
	h.takeDeltaCounts()
	h.SetLiveness(worker, placement.Suspect)
	assertEntries(1, 0)
	h.SetLiveness(worker, placement.Alive)
	assertEntries(1, 0)
	h.SetLiveness(worker, placement.Dead)
	assertEntries(1, 30)
	assert.Zero(t, countBelowFloor(versions))
}

func TestExtraCyclesListNoMoreThanThePeriodicOnes(t *testing.T) {
	const chunkCount, maxUpdatesPerCycle = 5000, 4096
	h := newHarness(t)
	workers := h.addCurrentWorkers(4, "", 2*chunkCount*chunkSize, chunkSize)
	versions := h.importChunks(chunkCount, workers[:3])
	h.SetLiveness(workers[0], placement.Dead)
	for _, kind := range []pb.OperationKind{placement.OpAssign, placement.OpRecordComplete} {
		var operations []*pb.Operation
		for _, version := range versions {
			operations = append(operations, h.NewOperation(kind, version, workers[3]))
		}
		h.RunCycle(operations...)
	}
	h.takeDeltaCounts()
	for range 4 {
		step := h.newStep()
		h.planner.Plan(step)
		h.applyStep(step)
	}
	_, updateCount, _ := h.takeDeltaCounts()
	require.Equal(t, maxUpdatesPerCycle, updateCount)
	h.runCycles(3)
	assert.Zero(t, countBelowFloor(versions))
}

func TestNewLeaderCountsTheChunksBelowTheirFloorInOneStep(t *testing.T) {
	const chunkCount = 9000
	h := newHarness(t)
	workers := h.addCurrentWorkers(3, "", 2*chunkCount*chunkSize, chunkSize)
	h.importChunks(chunkCount, workers)
	h.SetLiveness(workers[0], placement.Suspect)
	h.changeLeader()
	require.True(t, h.planner.IsCounting())
	h.runCycles(1)
	assert.False(t, h.planner.IsCounting())
	belowFloorCount, _ := h.planner.CountEndangered()
	assert.EqualValues(t, chunkCount, belowFloorCount)
}

func TestConfirmationsOfAMassRepairDelayNoChange(t *testing.T) {
	const chunkCount = 4500
	h := newHarness(t)
	workers := h.addCurrentWorkers(4, "", 2*chunkCount*chunkSize, chunkSize)
	versions := h.importChunks(chunkCount, workers[:3])
	h.SetLiveness(workers[0], placement.Dead)
	var assignments []*pb.Operation
	for _, version := range versions {
		assignments = append(assignments, h.NewOperation(placement.OpAssign, version, workers[3]))
	}
	h.RunCycle(assignments...)
	h.runCycles(2)
	appended := h.Put(h.newChunks(chunkCount, 1)...).Adds()[0]
	step := h.newStep()
	step.Now += time.Second
	for _, version := range versions[10:] {
		step.Add(h.NewOperation(placement.OpRecordComplete, version, workers[3]))
	}
	h.planner.Plan(step)
	h.applyStep(step)
	assert.Equal(t, 3, appended.ReplicaCount())
}
