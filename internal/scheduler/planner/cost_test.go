package planner_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestCorrectionGoesToFastWorkersAlthoughTheyAreFuller(t *testing.T) {
	h := newHarness(t)
	h.SetSetting("pause_rebalance", "true")
	h.addChunks(20, h.addCurrentWorkers(3, "", 40*chunkSize, 500))
	h.addCurrentWorkers(10, "", 40*chunkSize, 50)
	assert.Equal(t, 3, h.runUntilVisible(30, h.Put(h.NewChunk(0, 10, chunkSize))))
}

func TestLargeChangeEndsNearItsLowerBoundOnUnequalWorkers(t *testing.T) {
	h := newHarness(t)
	h.addCurrentWorkers(4, "", 200*chunkSize, 500)
	h.addCurrentWorkers(20, "", 200*chunkSize, 50)
	h.addCurrentWorkers(3, "", 2000*chunkSize, 2)
	const lowerBound = 100
	assert.Less(t, h.runUntilVisible(600, h.Put(h.newChunks(0, 100)...)), lowerBound*6/5)
}

func TestBalanceDoesNotDelayABulkChange(t *testing.T) {
	for name, addEmptyWorker := range map[string]func(*harness){
		"large disk":         func(h *harness) { h.AddWorkers(1, 1000*chunkSize) },
		"unreachable joiner": func(h *harness) { h.Register("joiner", "joiner", 100*chunkSize) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.AddWorkers(5, 100*chunkSize)
			addEmptyWorker(h)
			status, err := h.Submit(&pb.ChangeRequest{Add: h.newChunks(0, 20), Priority: pb.ChangePriority_CHANGE_PRIORITY_BULK})
			require.NoError(t, err)
			assert.LessOrEqual(t, h.runUntilVisible(600, h.PendingChange(status.GetId())), 131, "five workers need 120 cycles")
		})
	}
}

func TestFastWorkersLeaveSpaceForTheChunksThatSlowOnesNeedThemFor(t *testing.T) {
	h := newHarness(t)
	h.addCurrentWorkers(3, "", 40*chunkSize, 1000)
	h.addCurrentWorkers(2, "", 40*chunkSize, 50)
	h.runUntilVisible(800, h.Put(h.newChunks(0, 58)...))
}

func TestDrainEndsWhileCorrectionsSaturateEveryWorker(t *testing.T) {
	h := newHarness(t)
	workers := h.AddWorkers(5, 1000*chunkSize)
	h.addChunks(200, workers[:4])
	version := h.AddVisible(-10, 0, chunkSize, workers[2:]...)
	for _, chunk := range h.newChunks(0, 200) {
		h.Put(chunk)
	}
	h.RunCycle(h.NewOperation(placement.OpDrainWorker, placement.Version{}, workers[4]))
	h.runUntil(400, func() bool { return !slices.Contains(listWorkers(version, placement.Listed), workers[4]) })
	assert.Greater(t, h.PendingChangeCount(), 100)
}

func TestWorkerWithAgedDownloadsDelaysNoRepairOnOthers(t *testing.T) {
	h := newHarness(t)
	h.SetSetting("pause_rebalance", "true")
	workers := h.AddWorkers(10, 200*chunkSize)
	h.addChunks(300, workers)
	h.AddWorkers(1, 200*chunkSize)
	h.RunCycle(h.NewOperation(placement.OpDrainWorker, placement.Version{}, workers[0]))
	h.runCycles(2)
	h.SetLiveness(workers[5], placement.Dead)
	h.runUntil(200, func() bool { return workers[5].VersionCount() == 0 })
}

func TestWorkersThatJoinTogetherGetOneReplicaOfACorrection(t *testing.T) {
	h := newHarness(t)
	h.SetSetting("pause_rebalance", "true")
	h.addChunks(400, h.AddWorkers(60, 40*chunkSize))
	joiners := h.AddWorkers(3, 40*chunkSize)
	h.runUntilVisible(13, h.Put(h.NewChunk(0, 10, chunkSize)))
	assert.Equal(t, 1, joiners[0].VersionCount()+joiners[1].VersionCount()+joiners[2].VersionCount())
}

func TestOnlyALargeCorrectionGoesToFastWorkersThatWouldShedIt(t *testing.T) {
	h := newHarness(t)
	h.SetSetting("pause_rebalance", "true")
	fast, slow := h.addCurrentWorkers(3, "", 40*chunkSize, 150), h.addUnrelatedWorkers(3, 40*chunkSize)
	h.addChunks(20, fast)
	placeCorrection := func(size int64) []placement.Worker {
		change := h.Put(h.NewChunk(0, 10, size))
		version := change.Adds()[0]
		h.runUntilVisible(20, change)
		return listWorkers(version, placement.Listed)
	}
	assert.ElementsMatch(t, fast, placeCorrection(chunkSize))
	assert.ElementsMatch(t, slow, placeCorrection(chunkSize/2))
}

func TestMassRepairLeavesFastWorkersSpaceForCorrectionsUntilItStalls(t *testing.T) {
	h := newHarness(t)
	h.SetSetting("pause_rebalance", "true")
	slow := h.addCurrentWorkers(4, "", 400*chunkSize, 50)
	h.addChunks(200, slow)
	fast := h.addCurrentWorkers(1, "", 50*chunkSize, 500)[0]
	h.SetLiveness(slow[0], placement.Dead)
	h.runCycles(290)
	assert.InDelta(t, 32*chunkSize, fast.Usage().UsedBytes, 7*chunkSize)
	h.runUntil(100, func() bool { return fast.Usage().UsedBytes == 50*chunkSize })
}

func TestStalledRepairRepeatsAnOperatorUntilASlowOneHasItsCopies(t *testing.T) {
	h := newHarness(t)
	workers := h.AddWorkers(3, 100*chunkSize)
	h.addChunks(20, workers)
	sibling := h.Connect(h.Register("sibling", workers[1].Operator(), 100*chunkSize))
	slow := h.registerWorker("slow", "", 100*chunkSize, 10)
	h.SetSetting("pause_rebalance", "true")
	h.SetLiveness(workers[0], placement.Dead)
	h.runCycles(290)
	assert.Empty(t, slices.Collect(sibling.Versions()))
	h.runUntil(400, func() bool { return sibling.Usage().Count[placement.Listed]+slow.Usage().Count[placement.Listed] == 20 })
	h.SetSetting("pause_rebalance", "false")
	h.runUntil(2000, func() bool { return slow.Usage().Bytes[placement.Listed] == 20*chunkSize })
}
